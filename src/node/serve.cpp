#include "node/serve.hpp"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>

#include "base/heap.hpp"
#include "node/crash_notes.hpp"
#include "node/seed_folder.hpp"
#include "node/threads.hpp"
#include "platform/real/objects/disk_cache.hpp"
#include "platform/real/objects/objects.hpp"
#include "platform/real/objects/sealed_urls.hpp"
#include "platform/real/services.hpp"

namespace tidewright::node {
namespace {

using namespace std::chrono_literals;

std::unique_ptr<platform::Objects> make_objects(const platform::ClusterFile& cluster,
                                                const std::filesystem::path& data, const Settings& settings) {
  auto source = platform::unsealing(platform::make_objects({.while_short = 30s, .for_its_time = 3s}, 2s),
                                    cluster.credentials);
  if (settings.cache_disk_bytes == 0) {
    platform::DiskCache::remove(data / "cache");  // nothing would make it give way to results
    return source;
  }
  // Twice what the store of results keeps free, and room for what results grow by until the cache looks
  // again.
  struct statvfs disk {};
  ::statvfs(data.c_str(), &disk);
  const std::uint64_t margin = std::min<std::uint64_t>(disk.f_blocks * disk.f_frsize / 8, GiB);
  const std::uint64_t files_margin = std::min<std::uint64_t>(disk.f_files / 4, 16'384);
  return std::make_unique<platform::DiskCache>(
      std::move(source), data / "cache",
      platform::DiskCache::Limits{settings.cache_disk_bytes, settings.spared_disk_bytes + margin,
                                  files_margin});
}

// They sleep unless bytes are moving. On a small node, waking one would cost more than it spares the loop.
std::size_t network_threads(const Settings& settings) { return settings.threads / 4; }

// Returns whether the node should begin again.
Result<bool> serve_once(const platform::ClusterFile& cluster, const std::filesystem::path& data,
                        Settings settings, const Lodger& lodger, control::Reign& lapsed,
                        std::shared_ptr<platform::Objects>& objects) {
  spdlog::logger& log = *spdlog::default_logger_raw();
  platform::EventLoop loop;
  loop.stop_on_signals();
  name_ending_signals();
  const auto disk = platform::make_disk(loop, data, settings.spared_disk_bytes, settings.cache_disk_bytes);
  TW_TRY(disk);
  const auto network =
      platform::make_node_network(loop, cluster, settings.address, log, network_threads(settings));
  TW_TRY(network);
  const auto clock = platform::make_clock(loop);
  const auto registry = platform::make_registry(loop, cluster);
  if (!objects) objects = make_objects(cluster, data, settings);
  const auto background = platform::make_readers(loop, objects);
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  std::mt19937_64 random(seed);

  bool anew = false, has_namesake = false;
  settings.renewal.nodes_expected = cluster.nodes;
  settings.renewal.give_way = [&] {
    has_namesake = true;
    loop.stop();
  };
  settings.renewal.lapsed = lapsed;
  settings.renewal.start_anew = [&](control::Reign reign) {
    lapsed = reign;
    anew |= !loop.stopped();
    loop.stop();
  };
  const auto vault = settings.seed_folder.empty() ? nullptr : make_seed_vault(loop, settings.seed_folder);
  settings.seed_vault = vault.get();
  settings.cluster_id = cluster.id();
  settings.opening = cluster.opening;
  settings.visit_time_max = std::chrono::milliseconds(10);
  platform::Overlay overlay(*clock, **network, settings.address, 0);
  Threads threads(loop, *clock);
  settings.await_loop = std::bind_front(&Threads::await_loop, &threads);
  settings.loop_processor_time = std::bind_front(&Threads::loop_processor_time, &threads);
  Node node({*clock, overlay, **disk, *registry, *background, *objects, random, log}, settings);
  const std::shared_ptr<void> lodging = lodger(overlay);
  threads.run(node, settings.threads);
  if (!has_namesake) return anew;
  return bad_input("another node is running as " + settings.address +
                   ", and the cluster works with that one; stop it, or give this one its own --listen");
}

}  // namespace

Result<> serve(const platform::ClusterFile& cluster, const std::filesystem::path& data,
               const Settings& settings, const Lodger& lodger) {
  // This heap serves libcurl, OpenSSL and the disk's aligned buffers; `new` has another (base/heap.hpp).
  // Handing each block back to the kernel would cost a page fault for every 4 KiB of the next.
  mallopt(M_MMAP_THRESHOLD, 4 * MiB);
  mallopt(M_TRIM_THRESHOLD, 16 * MiB);
  // The event loop moves from thread to thread, and each heap grows to hold its peak. But many threads would
  // queue for a single one.
  mallopt(M_ARENA_MAX, settings.threads < 4 ? 1 : settings.threads);
  keep_free_pages();

  std::shared_ptr<platform::Objects> objects;  // a read that hangs may outlive its node
  for (control::Reign lapsed;;) {
    const Result<bool> anew = serve_once(cluster, data, settings, lodger, lapsed, objects);
    TW_TRY(anew);
    if (!*anew) return {};
  }
}

}  // namespace tidewright::node
