# Asking the network card for UDP segmentation

**Problem.** The host check tried `UDP_SEGMENT` on a loopback socket, which every recent kernel takes. Where the card has no offload, as with Amazon's ENA, the kernel cuts up each train itself.
A viewer then costs 1,339 µs a second in place of 572, and the default of 900 seats a core was 2.3 times too many.

| Option | Outcome |
|---|---|
| Time some sends at start | Not built. It needs a peer beyond the card, and a shared host's speed moves by half |
| A list of drivers | Not built. It would age, and miss `ethtool -K` |
| **Read the feature `tx-udp-segmentation` with `safchain/ethtool`** | Chosen. It needs no privilege, and adds no other module |

**Which card.** The one that has the announced address, or else that of the default route. Asking every interface would let a management port or a tunnel take seats away.
The members of a bond or bridge, and a VLAN's parent, are asked too. We had expected a bridge to claim the offload regardless, but it followed its member. The member is still the one to name, since that is the one to change.
Bonds and VLANs have not been tested, nor has any real card. In a container's own network only the veth can be seen.

**The seats** are a model: 900 times 572 over 1,339 is 380. Without VAES a viewer costs about 286 µs more, which gives 320. They are only a ceiling, which matters most before an edge has measured its processor.

**The warning** ends once `--seats` is given, or every EC2 edge would have one that nobody can mend.
