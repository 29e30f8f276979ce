# The promises, checked with partitions between separate machines

A model that wrote none of the product checked the changes since c61c2e72.

## Separate machines

A partition into two halves made a served session lose 1,359 messages that its client had received. The session halted with that reason.
