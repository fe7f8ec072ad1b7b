# A refusal said that a host differed from itself

**Fixed.**

**Found by** a model that wrote none of the code, testing modules that are imported late.

**How it showed.** A resume with another checkout on `PYTHONPATH` was rightly refused, but with "late differs between 127.0.34.3 and 127.0.34.3".

**Cause.** The leader holds a host's file against all earlier sightings, its own too, and had only the words for two hosts.

**Fix.** That case has its own message, which names the host once. What is refused stays the same.

**Test.** `a_host_that_differs_from_its_own_past_is_named_once` in `crates/agent/src/sources/agreement.rs`.
