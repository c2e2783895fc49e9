# Floods of handshakes

## The problem

After [cheap refusals](cheap-refusals.md), writes could still fail beside a flood of reads. With TLS their new connections were closed, and on sixteen machines one gateway refused 74 at its door.
