// The real implementations of platform/. Each calls back on its loop, and never once destroyed.
// None may be destroyed from inside its own callback, except an Alarm.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "platform/platform.hpp"
#include "platform/real/cluster_file.hpp"
#include "platform/real/event_loop.hpp"
#include "platform/real/files.hpp"

namespace tidewright::platform {

std::unique_ptr<Clock> make_clock(EventLoop& loop);

// Listens on `address`, "host:port", which is also the name by which the others must ask for it.
// `threads` of its own do the sockets, TLS and framing. With none, the loop does.
Result<std::unique_ptr<Network>> make_node_network(EventLoop& loop, const ClusterFile& cluster,
                                                   const std::string& address, spdlog::logger& log,
                                                   std::size_t threads = 0);
using OnOtherVersion = std::function<void(const std::string& theirs, const std::string& ours)>;
// Does not listen: nodes answer over the connections that it makes.
std::unique_ptr<Network> make_client_network(EventLoop& loop, const ClusterFile& cluster,
                                             OnOtherVersion on_other_version = {});

// On a shared filesystem, fails if another machine is using the folder, and keeps others out while the result
// is kept. Take it before anything in the folder is touched.
Result<Descriptor> lock_against_other_machines(const std::filesystem::path& folder);

// Creates the folder if need be, and fails if another process is using it. Subfolders are ignored.
// `spared_bytes` are left for another program, and do not count as free.
Result<std::unique_ptr<Disk>> make_disk(EventLoop& loop, const std::filesystem::path& folder,
                                        std::uint64_t spared_bytes = 0, std::uint64_t cache_bytes = 0);

// A call that no member of etcd can answer ends as `unavailable`.
std::unique_ptr<Registry> make_registry(EventLoop& loop, const ClusterFile& cluster);

// Starts a thread whenever work finds none idle, up to `threads_max`. Destruction waits for the work in hand
// and drops the rest.
std::unique_ptr<Background> make_background(EventLoop& loop, std::size_t threads_max = 1);
// The same with any number of threads, for work that may hang. Destruction leaves that behind, with what it
// has `used`.
std::unique_ptr<Background> make_readers(EventLoop& loop, std::shared_ptr<void> used);

}  // namespace tidewright::platform
