# A former keeper at a new address was never copied from

**Found by** a model testing replication and recovery.

**How it showed.** The only whole history was started at a new address, as `status` advised, and the range stayed unavailable.

**Cause.** Copies dialled the address in the descriptor, which is updated only for seats.

**Fix.** The former keeper writes to the range's keepers when it finds itself listed elsewhere, and they copy from where they last heard it.

**Test.** `TestAFormerKeeperIsCopiedFromAtANewAddress`.
