# Lookups that are always right

`Table::find_present` took a fingerprint's word for it, to save the cache miss of comparing the key. Given keys that were
missing, it returned another key's slot 2,332 times in a million. Its doc comment said so, but it was the obvious function
to hand to a tape, whose check for missing keys it then defeated. Neither C nor Python had it.

## Options

Nanoseconds a lookup, the best of seven passes over 4 million random keys, on one core of a busy machine. The second
figure is with half of the keys missing.

| table | `find_present` | `find` | guess, then check |
| --- | --: | --: | --: |
| 20,000 keys of 1 word | 6.5, 12.4 | 10.2, 10.7 | 8.0, 12.6 |
| 200,000 of 1 word | 7.1, 12.4 | 11.9, 11.1 | 8.8, 13.3 |
| 6 million of 1 word | 12.7, 14.3 | 31.6, 16.8 | 26.5, 23.1 |
| 2 million of 4 words | 10.0, 16.4 | 23.9, 28.6 | 22.8, 34.1 |

- **Hide it.** Its one user, `synthetic`, is in another crate and is meant to use only the public interface.
- **Keep its pipeline and compare the keys** ([the patch](../experiments/guessed-slots)). The guess was that the second miss
  would hide behind the first. It does not: the memory is already as busy as one core can make it. This gains 5% to 26% on
  `find` where all keys are there, and loses 18% to 38% where half are missing.
- **Delete it.** Chosen, since one lookup is then left, and 45 lines go.

`synthetic` pays for that. `xor-9m` at P = 2 took 7.6 and 5.7 s of CPU before, and 8.6 and 6.4 s after. `uniform-9m`, and both
at P = 64, differed by less than two runs of one binary did.

## The rest of the kind

Every public call's stated conditions were held against its checks. One more could give a wrong number in silence:
`Entries::read`, `write` and `add` stopped at the shorter of two lists. With a width other than the replay's, they dropped
values or gave them to the wrong slots. They now panic, as they do for a slot that is out of range. C and Python pass the
replay's own width.

What is left cannot be checked at a fair cost: that a reduction's function is the same on all ranks, that values of one size
have one type, and that a solver's own index and hashes agree.
