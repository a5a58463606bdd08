# client-17: one hung folder holds up all parallel exports

- Class: hang
- State: fixed
- Test: `tests/unit/export/parallel_test.cpp`, `BesideHungExports.AnotherIsWritten`
- Found by: an independent test (client)

**How it showed.** The file system under one `export --parallel` was frozen. Another, to a sound folder, waited for as long as that lasted.

**Cause.** A node wrote one part at a time, and told all others to wait. It also joined that thread whenever it stopped or began anew.

**Fix.** A part that has written no band for 5 s no longer holds up those of other exports. A node has four parts in hand at most, and two for one folder, so that trying again there leaves room for others. A part that finds no room fails once they have all hung for a minute, and names a folder. A node that stops leaves behind the threads that hang in a file system.

**Cost.** Each hung write keeps its memory, about 100 MB. The export whose own folder hangs still waits, as a plain one does.
