# Watch tokens under a site's own keys

**Problem.** A ticketing site had to hold a key derived from the fleet's secret, and sign with HS256. Most identity services publish a JWKS instead, and rotate it. A token's `aud` was also ignored.

| Option | Verdict |
|---|---|
| `keyfunc` fetches and refreshes by itself | Not used for that. It keeps nothing on disk, so a fleet that restarted during the site's outage would shut everybody out |
| **Our own reading, and `keyfunc` to find a token's key** | Chosen |
| Nodes pass the keys to each other | Not built. A new node that cannot read the URL says so at `/readyz`, and the others serve |

**An unknown key.** Refusing it on the strength of a reading from a minute ago would refuse the first tokens after every rotation, and a 401 is final for our clients. So a token waits for a reading that began after it came. Readings are 1.5 s apart at least, and shared, so a flood of invented ids makes each door ask the site 0.7 times a second. If the reading fails, the answer is `unavailable`.

**Two signatures for one token.** Anybody can turn an ECDSA signature into another good one. A fingerprint of the whole text would thus let a revoked token back in. For these methods the fingerprint leaves the signature out. A test shows both signatures accepted before the revocation, and both refused after it.

**A set without usable keys** counts as a fault, and the old keys stay. A site that means to withdraw its only key must publish another. That was wrong, and [an empty set now removes all keys](bugs/keys-in-force-were-not-the-published-ones.md).

A token with HS256 takes the path that it took before, after one comparison of its header. The cost of the other methods to a join was not measured.
