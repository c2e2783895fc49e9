# A newcomer's trial

The question was whether the manual alone is enough to run 0.6.0. The trial was made on commit dbf67be2, by a language model that had not seen the code or this journal.
No person has made it. A model reads every line of a page, so a person who skims may be stopped by more.

## What was done

| part | steps | outcome |
|---|---|---|
| The README | A fresh clone; `up --demo`; each command that it or the README prints, except the tests | All worked. The console's page was fetched, but not opened in a browser. |
| The release | Built in 96 s on four cores; checksums; the archive and the Debian package unpacked in a folder | Worked. Nothing was installed, so systemd, the image and the chart were not tried. |
| A secured cluster | The package's program; six nodes in three zones and a gateway, on loopback | Worked as written. |
| Data | Line protocol, a wide CSV file, attributes, a new token; queries by the command line, HTTP, psql and Python; the bill | Worked. The bill had the page's figures. |
| Operating | A backup, restored into a second cluster; a node killed and forgotten, and another added; a disk emptied; the three steps of changing credentials; `shutdown` and a start; `node leave` | An export had the same checksum after each step up to the new start. It had only 992 points, and no load ran. |
| The code | The functions in the architecture's two tables, and what each calls | All exist. The faults are below. |

No step gave a wrong answer, or needed the code to get past.

## What stopped or misled the reader

| what | change |
|---|---|
| The HTTP page's first write names no bucket. The cluster then accepted only that, and a write with the Telegraf page's bucket got 503. | Both pages use one bucket and org, and say that the first write decides. |
| A command or Python, given a secured gateway's address, said `the node's certificate is not trusted`. That suggests bad credentials. | It says `this is a gateway`, as it did without TLS. The certificate is refused as before. |
| Fourteen commands answered a missing argument with `accepts 1 arg(s), received 0` or the like. `query 8812` was an `unknown command`. | They show the command's form. |
| A new node logged `listening`, and then nothing, while it waited for `init`. | It logs that it has no cluster, and points to `status`. It does not advise `init`, which is wrong for a node that has lost its way. |
| A routine `node forget` printed `too few partners answer to vouch for…`, which reads like a failure. Only the section on blackouts explained it. | The section on losing machines says that it needs nothing. |
| In `meterline credentials new`, the folder looked like a subcommand. | It is `new-secrets`. |
| A token that was added for the nodes was unknown to the gateway, which has its own file. The reader had skipped the copying. | The page now names the folders. |
| The first query by attribute found nothing, since the page's own file moves that meter to another transformer. | It asks for the later one. |
| `sql --help` left out the table `meters`, and `node --help` had another default for `--name` than the manual. | Mended. |
| The packaged manual has dead links, as the journal is not packaged. | The page on installing says so. |
| The commands print words that the manual lacked: store, span, hop, hedge, tree height, vouch, `stored … a copy`. The glossary lacked credentials. `node list` heads a release `VERSION`. | They are in the glossary, or beside the command. |
| The write's table jumped from the leader's proposal to the other seats' logs, with no step over the network. Three rows had their functions out of order, and two skipped a link. The root range was never said to be the first. | Mended in the architecture. |

## What was left

- psql at a node's port says that the server probably `terminated abnormally`. A node would have to recognise PostgreSQL's first bytes to say more. Setting up now says which address each client needs.
- `/v1/sql` on a node, and `every` on `/v1/points`, list what is allowed, but do not point to a gateway or to `/v1/summary`.
- Errors that the Go client shares with the commands name no flag, as in `ask to overwrite them`.
- While no node answers, an error can show internal keys, as in `cannot read [settings "\xf0exchanges…`. The cause, a time-out, comes last.
- The pages for users have about 34,800 words, or 38,600 by `wc -w`, which counts the bars of tables. The trial left them no longer, and hardly shorter.
