# Stored jobs have numbered fields, and a folder's format is in a file's name

**The problem.** In 0.3.0 a job was stored as its members, end to end. Adding `teams` had already needed a decoder that padded old bytes
and tried again. The next version was to add fields to five structs.

| Option | A new field costs | Why not |
|---|---|---|
| protoc's generated classes | A line in a `.proto`, and one in each of two conversions | A second copy of every struct, and a code generator |
| cereal's class versions | A version and an `if` | Two people who each add a field both take the next version. An older reader cannot skip anything |
| JSON or CBOR with names | A line | A tree of values for 100,000 files, built on every node |
| **Protocol Buffers by protozero, with `visit(number, member)` beside the struct** | A line | |

protozero was a dependency already. Our part is the 250 lines that map C++ types to its fields. The first three were not built, so they have no figures.
The target's 28,800 files still travel in under 512 KiB, as `unit/field` demands. 100,000 files of four variables are 1.5 MB, and take 72 ms to encode and 50 ms to decode (one run, processor time).

Protocol Buffers skip what they do not know. Here that would be a wrong answer: a reader would pass over a feature and carry on. So an unknown number is refused,
unless it is 100 or more. Empty lists and optionals are not written, so only a feature that is used stops an older reader. Zeros are written, so that no default is part of the format.

**The folder.** The first idea was a `format` file, whose absence meant 0.3.0. But a folder can be emptied under a running node, which then goes on storing chunks. At its
next start it would be refused for good. So the format is in the name of the disk's identity file, which the store writes again by itself, and only the old name is refused.
etcd's format is in the cluster file, which is read before any member starts. Starting a member may set its data aside, so a check inside etcd would come too late.

0.3.0 is refused and not read: its chunks, plans and tallies all changed, and its own program can still export it.
