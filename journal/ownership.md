# Who owns a key, and where it sits on its owner

## The problem

Ownership decides how many partners a layer has, and at 4,096 processes time is the number of messages. With a mixing
hash, one pass over `ising-91m` costs a process 210,634 messages; with a hash that is linear over GF(2), 1,846. Those
counts were made before the code was written, and settled the first question. What remained was how to support any P,
and how to keep the local table from inheriting the owner hash's structure.

## Choices

**`hash * P >> 32`, not `hash % P`.** A rank then owns an interval of hashes. An interval is a union of aligned
blocks, and XOR maps an aligned block onto another, so both ends can list the partners of a shift in a few dozen steps
for any P. A property test over P up to 20,000 finds 6 at most, where the estimate had been 4. With a remainder,
XOR scatters a rank's hashes over all ranks unless P is a power of two.

**The library takes hashes, not keys.** A solver with its own index passes a 32-bit hash and opaque bytes. That is why
the table could stay optional, and `pauli` did end up with a table of its own shape.

**Full rank is searched for, not hoped for.** A random k by k matrix over GF(2) is singular seven times in ten, so a
random hash on a span that is just large enough usually leaves half of the ranks empty. `LinearHash::spreading` tries
seeds until the leading bits are independent on the generators. For the hash that is fitted to the generators, see
[pauli-owner-hash.md](pauli-owner-hash.md).

**The table's index holds no keys.** It is 64-byte lines of 16 words, each a fingerprint and a slot, at 11 keys a line:
5.8 bytes a key, where the MPI baseline's open-addressed pairs take 20. `hashbrown` with `u32` slots would be about as
small, but it cannot prefetch a batch, and it holds the old and the new table at once while it grows, which is a peak.
Ours is freed first and rebuilt from the keys. The price of holding no keys is a second cache miss to confirm a match.
A lookup that skipped it [was withdrawn](lookups-that-are-right.md).

## A wrong guess

Computing a linear hash bit by bit looked cheap enough. For 27-bit keys it is 13 dependent steps a key, as much as all
the rest of a send, so `synthetic` tabulates it by byte.
