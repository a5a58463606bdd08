# Raw OpenSSL with a pre-shared key, and the kernel as the judge of dead links

*Since 0.9.0, larger nodes do this on [threads of their own](network-threads.md), and with a faster cipher.*

**Problem.** Every port needs TLS 1.3, in the benchmarks too. A thousand nodes on one machine hold tens of thousands
of connections, each node has 64 MiB, and time spent in the network is taken from stepping.

**Authentication.** The trials in `journal/research/dependencies.md` gave 1.5-1.9 ms of CPU on each side for a handshake
with certificates, and 0.4-0.5 ms with a pre-shared key. All holders of the credentials are equally trusted, so
certificates would say nothing more. We took the key. It has a second merit: the first packet proves it. So a
listener can tell peers from strangers at once, and a flood of strangers can only push out other strangers.
etcd cannot use such a key, so it has one self-signed certificate.

**Asio's `ssl::stream`, or OpenSSL directly.** The same trials gave the stream 87 KiB for each used connection, which
is 17 MiB at 200, and 7-8 us on each side for a streamed 1 KiB message. We drive OpenSSL from memory to memory
instead, through buffers that all connections share, and write once for each peer at the end of a turn of the loop.
Measured in one thread that ran both ends over loopback, three times, on a machine that others were loading heavily:

| | CPU, both sides together |
|---|---|
| `poll()` with nothing ready | 145-188 ns |
| A 1 KiB frame alone | 6.6-10.7 us |
| A 1 KiB frame, one of 16 in a turn | 1.1-1.5 us |
| A 64 KiB frame | 48-68 us |
| A 1 MiB frame | 1.0-1.3 ms |
| A new connection | 0.46-0.75 ms, and 15 KiB of heap at each end |

The two sets of figures come from different programs and runs, so compare them roughly. In bulk we are at
about 1 GB for each CPU-second of both sides, with copying in user space about a tenth of the profile. We did not try kernel TLS.

**Dead links.** This rests on reasoning. A timeout of our own cannot tell a cut link from a peer that shares its core
with thirty others, and a wrong guess costs a handshake just when CPU is short. But the peer's kernel acknowledges
even while the process is stopped. So `TCP_USER_TIMEOUT` (5 s) decides, and our own timeouts are long and counted in
ticks of our own loop. The price: a peer that reads nothing for 5 s with its buffer full also loses its connection.

**Closing without loss.** Idle connections must go, and so must the second one when two nodes dial at once. A frame
lost then would cost a whole late leg. So each side says goodbye, and reads until it hears the other's.

**A wrong guess.** We set `SSL_VERIFY_PEER` on both sides, to be safe. With it and no session context, OpenSSL's server fails every
pre-shared-key handshake with "internal error". Only the dialler needs it, and both sides check that the key was used.
