# python-01: a long failure text aborts the nodes, again at each start

- Class: lost data
- State: fixed
- Test: `tests/system/test_python_processes.py::test_a_failures_text_is_cut_short`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** A program whose `fail` had a text of 2 MB left its job paused for ever. With 5.5 MB, two of three nodes aborted, and did
so again at each `up`.

**Cause.** Nothing bounded a program's text, or the line that it quotes. It became the job's reason, which goes to etcd and into the frames
of news and status.

**Fix.** Every error that blames a physics passes through `quotable`, which keeps both ends of the text within 4 KiB, cuts between letters,
and replaces control characters. A worker's own messages get the same, at 8 KiB. The compiler quotes a long line only near its carets.

**Cost.** A long message loses its middle.
