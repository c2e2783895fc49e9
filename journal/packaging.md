# Packaging

The program called itself `(devel)`, and there was no package, image or chart. A release had to be built with Go alone: no container engine, and no base image to pull.

| question | choice | why not the other |
|---|---|---|
| Where the number comes from | A file that the program embeds | Linker flags and tags are lost by a plain `go build`, or in an exported tree. |
| Tools | nFPM and go-containerregistry as libraries, in a module of their own | Tools that build on a base image need a registry. The module has no `replace` of the main one, so that neither's dependencies move the other's. |
| Root certificates in the image | Mozilla's, from `x/crypto` | The building machine's would differ from one to the next. |
| Restarts on Kubernetes | `OnDelete` | Each zone's StatefulSet would roll by itself, and three nodes could be down at once. |
| Founding on Kubernetes | A plain job, at installation only | A hook waits for ready nodes, which wait for it. An init container could found a second cluster. |

Two builds of one commit had the same checksums. A cold build for both architectures took 5.4 minutes of CPU.
That is why the tests build nothing static: they package the program that the other tests run. On a busy machine that test took about 30 s of CPU,
and the one that installs from a clone about 180 s, most of it presumably in compiling the module's own packages again under another path. That is more than it should cost.
Compiling them without optimisation is untried.

Installing the package in a bare Debian showed that the units' `/bin/kill` needs `procps`, which unpacking it could not have shown.
[The manual](../docs/operating/installing.md#what-has-been-run) says what has never been run.
