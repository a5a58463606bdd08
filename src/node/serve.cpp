#include "node/serve.hpp"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "node/threads.hpp"
#include "platform/real/objects/objects.hpp"
#include "platform/real/services.hpp"

namespace tidewright::node {

Result<> serve(const platform::ClusterFile& cluster, const std::filesystem::path& data, Settings settings,
               const Lodger& lodger) {
  // Parcels and chunks come and go all the time. Handing each back to the kernel would cost a page
  // fault for every 4 KiB of the next. But the buffers in which wind is inflated are too large to keep.
  mallopt(M_MMAP_THRESHOLD, 4 * MiB);
  mallopt(M_TRIM_THRESHOLD, 16 * MiB);
  // The event loop moves from thread to thread. With a heap each, every one would grow to hold its peak.
  mallopt(M_ARENA_MAX, 1);

  spdlog::logger& log = *spdlog::default_logger_raw();
  platform::EventLoop loop;
  loop.stop_on_signals();
  const auto disk = platform::make_disk(loop, data, settings.spared_disk_bytes);
  TW_TRY(disk);
  const auto network = platform::make_node_network(loop, cluster, settings.address, log);
  TW_TRY(network);
  const auto clock = platform::make_clock(loop);
  const auto registry = platform::make_registry(loop, cluster);
  const auto background = platform::make_background(loop);
  const auto objects = platform::make_objects({std::chrono::seconds(30), std::chrono::seconds(3)});
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  std::mt19937_64 random(seed);

  settings.cores = std::thread::hardware_concurrency();
  settings.visit_time_max = std::chrono::milliseconds(10);
  Node node({*clock, **network, **disk, *registry, *background, *objects, random, log}, settings);
  const std::shared_ptr<void> lodging = lodger(**network);
  Threads(loop, *clock, node).run(settings.threads);
  return {};
}

}  // namespace tidewright::node
