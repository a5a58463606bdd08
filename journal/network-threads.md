# Network threads move the bytes, and the loop passes frames

**Problem.** The event loop sealed, sent, received and opened every byte, and copied it seven times on the way. A node of 16 threads was slower than two of 8, and will have to move about 1.5 GB/s each way.

All figures are from 4 cores of a Zen 5 machine that others were loading heavily. Equal runs differed by up to a half, so only figures in one table were taken together. **Nothing here was timed on 16 free cores.**

## The design

A `Stream` has a connection's socket, TLS and framing. It runs on the `Pump`: one thread for every four stepping threads, or the loop itself on smaller nodes and in clients.
Dialling, hellos, goodbyes, patience and the report of a break stay on the loop, unchanged, so the rules for failures are those of [before](the-transport.md).

- A frame is decrypted straight into a buffer of its own. `Network::keep` shares that buffer, so no receiver's signature changed, and the simulator simply copies.
- `send_pieces` seals a sender's buffers from where they lie. The overlay relays by the two together.
- The threads take frames from the peer's outbox by priority, one at a time, as the loop did.
- They stop reading when 4 MiB for each of them waits for the loop. But each stream may always hand over one batch, so no peer waits for another's bulk.

The earlier trial opened a second network on other ports. That doubles the sockets, and needs a second account of what is broken, so we did not keep it.

## The roofline

Two networks in one process sent 256 KiB frames to each other over loopback. Costs are of both ends together.

| ns for a byte | Outside the kernel | In it | On the loop |
|---|---|---|---|
| On the loop, with OpenSSL 3.0's AES-GCM | 0.79 | 0.47 | 1.26 |
| A network thread | 0.81 | 0.44 | 0.06 |
| With IPsec-MB's AES-GCM, in a quieter minute | 0.21 | 0.32 | 0.02 |

What is left on the loop is mostly the benchmark's own polling. The cipher's floor is 0.15, and the rest outside the kernel is OpenSSL's four copies, within the cache.
So a thread moves 1.8 GB/s each way on a quiet core, by arithmetic. We measured 0.9 to 1.7 on these, and 2.7 to 2.9 one way.

Nodes without the threads pay no more. In one thread, the best of nine, twice:

| Both ends, µs | 100 bytes | 1 KiB, one of 16 | 64 KiB | 1 MiB | A new connection |
|---|---|---|---|---|---|
| 0.8.0 | 10.4, 11.1 | 1.3, 1.3 | 61, 53 | 1,062, 1,065 | 470, 526; 30 KiB |
| Now | 10.4, 9.7 | 1.5, 1.1 | 34, 32 | 405, 474 | 449, 533; 32 KiB |

Their own memory is the same. They map about 1.5 MiB more of the program, which all nodes on a machine share.

## Wrong guess: a socket can use two threads

At first all threads served all sockets, so that one could read while another wrote. Two then moved 1.1 GB/s each way at 1.2 ns a byte, where one moved as much at 0.8.
A third of the sleeps were for the kernel's lock on the socket, which it holds while it copies, and a fifth for the TLS session. Most others were Asio handing its `epoll` from thread to thread.
Now a socket keeps to one thread, and costs what it does on the loop. **So one peer gets one thread.**

## A faster cipher

OpenSSL uses the vector AES instructions only from 3.1, and Debian 12 has 3.0. It also has Intel's IPsec-MB 1.3, under the BSD licence, as an archive that needs nothing new of glibc.
`fast_gcm.cpp` offers its AES-128-GCM to OpenSSL as a provider. Handshakes, keys, nonces and records stay OpenSSL's, and a test compares the bytes for every size of record.

- The library's own way to choose its routines linked 12 MB and tested every cipher at each start: 90 more page faults for each client, and 2 MiB. So we name the six routines, which it exports, and ask the processor ourselves.
- Version 1.3 has them only for AVX-512. Zen 3 has vector AES without that, and keeps OpenSSL's speed.
- Not tried: Debian's BoringSSL, wolfSSL and libgcrypt, which we believe older than their vector GHASH; Intel's closed build on PyPI; kernel TLS, whose speed would depend on each machine's kernel.

## The heap

`slice --even --hours 12` on 2 nodes of 8 threads. The share is the samples in the allocator over those in the physics workers, whose work is fixed.

| | Share | |
|---|---|---|
| One glibc heap | 0.26, 0.24 | An eighth of the node's time, behind one lock |
| **A heap for each thread** | 0.16 | The jet peaks at 247 MiB, not 220 |
| One heap, with freed blocks kept by size | 0.16, 0.17 | 70 lines of our own: f8d9312 |
| jemalloc, preloaded | about 0.12 | A quarter more page faults |
| mimalloc, preloaded | | Twice the page faults |

jemalloc is the fastest, but would also replace the heap of users' physics, where glibc catches a double free, and of every small node. Nodes of under four threads keep one heap.

The loop also spent 6% of its time waking readers, one system call for each. Now it wakes one, and that one wakes two. The gain was not measured by itself.

**A surprise.** g++ 12 compiles `std::ranges::copy` of a span of bytes into a loop over them. In the reader of URLs that was the node's hottest function, at 7% of its time. `std::copy_n` calls `memmove`.

## Leads

- **A connection for each direction,** between nodes that have threads, would double what one peer can get. It needs a new rule for which connection is believed after a break.
- **Letters are still copied once,** into their batch: 2.5% of the loop's time, with the allocation. Giving up a task's bin instead would cost an allocation too, and on many nodes letters are small.
- **The baton** cost the loop about 2%, for waking idle threads, and was left alone. What filled the loop was the scheduler.
  Its holder leaves for a task even if an idle thread has been woken for that, so the loop changes cores needlessly. Staying while `ready_.size() <= idle_threads_` showed no gain on 4 cores, and deserves a run on 16.
- **First touches** of the brick arena and of slabs were over a fifth of a short job's time in the nodes. The caches grow to their limit before they reuse anything.
  Huge pages for slabs halved the faults, but took the kernel 10 and 13 s for 7, [as once before](one-supply-for-all-jobs.md).
- **Sockets on 1,000 nodes** were not reduced. `Routes` bounds whom a node sends to directly, at 152 beyond its 62 neighbours, but not who sends to it, and a link that it drops stays open for two or three seconds.
  News of load on such a link also answers news, and may keep it open. Sending it only after letters gave peaks of 177 and 196 descriptors on 256 nodes, with it and without, in one run each: no evidence, so we left it out.
- The network threads' time is in none of the columns of `status`, and the simulator still charges bytes to the loop.
