#include "sim/scale/meter.hpp"

#include <fmt/format.h>

#include <ctime>
#include <numeric>

namespace tidewright::sim {
namespace {

using platform::seconds;

constexpr std::array channel_names = {"control", "exchange", "wind", "store"};

Duration host_cpu() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

Meter::Meter(World& world, const Cluster& cluster, std::size_t coordinator)
    : world_(world),
      cluster_(cluster),
      coordinator_(coordinator),
      ordinary_(cluster.size() - (coordinator + 1 == cluster.size() ? 2 : 1)),
      began_(world.now()),
      registry_before_(world.registry.load()) {
  for (std::size_t node = 0; node < cluster.size(); ++node) {
    processes_.push_back(&cluster.machine(node).latest());
    before_.push_back(read(node));
  }
  time_callbacks(coordinator_, coordinator_time_);
  time_callbacks(ordinary_, ordinary_time_);
}

Meter::~Meter() {
  for (const std::size_t node : {coordinator_, ordinary_}) processes_[node]->loop.call_through({});
}

Meter::Reading Meter::read(std::size_t node) const {
  const EventLoop& loop = processes_[node]->loop;
  return {processes_[node]->network.traffic(), loop.callback_time(), loop.task_time(),
          loop.cores().aside_cpu()};
}

void Meter::time_callbacks(std::size_t node, HostTime& time) {
  processes_[node]->loop.call_through([&time](const EventLoop::Action& callback) {
    const Duration before = host_cpu();
    callback();
    const Duration took = host_cpu() - before;
    time = {time.total + took, std::max(time.longest, took)};
  });
}

void Meter::print() const {
  const double elapsed_s = seconds(world_.now() - began_);
  print_nodes(elapsed_s);
  print_coordinator(elapsed_s);
  const RegistryService::Load &now = world_.registry.load(), &before = registry_before_;
  fmt::print(
      "  registry: {:.1f} reads and {:.1f} commits a second, {:.1f} KB/s\n",
      (now.gets - before.gets) / elapsed_s, (now.commits - before.commits) / elapsed_s,
      (now.bytes_read + now.bytes_written - before.bytes_read - before.bytes_written) / elapsed_s / 1e3);
}

void Meter::print_nodes(double elapsed_s) const {
  const auto row = [&](std::string_view what, auto value_of) {
    double sum = 0, most = 0;
    for (std::size_t node = 0; node < before_.size(); ++node) {
      const double value = value_of(node, read(node), before_[node]);
      sum += value;
      most = std::max(most, value);
    }
    fmt::print("  {:<40} mean {:>9.2f}   most {:>9.2f}\n", what, sum / before_.size(), most);
  };
  for (std::size_t lane = 0; lane < channel_names.size(); ++lane) {
    row(fmt::format("{} frames sent a second", channel_names[lane]),
        [&](auto, const Reading& now, const Reading& then) {
          return (now.traffic.frames_sent[lane] - then.traffic.frames_sent[lane]) / elapsed_s;
        });
  }
  row("MB sent a second", [&](auto, const Reading& now, const Reading& then) {
    const auto sum = [](const auto& bytes) { return std::accumulate(bytes.begin(), bytes.end(), 0.0); };
    return (sum(now.traffic.bytes_sent) - sum(then.traffic.bytes_sent)) / elapsed_s / 1e6;
  });
  for (std::size_t lane = 1; lane < channel_names.size(); ++lane) {
    row(fmt::format("{} MB sent", channel_names[lane]), [&](auto, const Reading& now, const Reading& then) {
      return (now.traffic.bytes_sent[lane] - then.traffic.bytes_sent[lane]) / 1e6;
    });
  }
  const auto time_row = [&](std::string_view what, Duration Reading::*time) {
    row(what, [&](auto, const Reading& now, const Reading& then) { return seconds(now.*time - then.*time); });
  };
  time_row("seconds stepping and loading", &Reading::task_time);
  time_row("seconds messaging", &Reading::callback_time);
  time_row("seconds of its machine on bytes, aside", &Reading::aside_cpu);
  row("connections used",
      [&](std::size_t node, auto&&...) { return processes_[node]->network.connections_used_since(began_); });
  row("peak MiB sent and not yet handled",
      [&](auto, const Reading& now, auto&&) { return 1.0 * now.traffic.queued_bytes_peak / MiB; });
}

void Meter::print_coordinator(double elapsed_s) const {
  const Network::Traffic now = read(coordinator_).traffic, &then = before_[coordinator_].traffic;
  const auto rate = [&](auto counts) { return ((now.*counts)[0] - (then.*counts)[0]) / elapsed_s; };
  using Traffic = Network::Traffic;
  fmt::print("  coordinator: {:.0f} control frames in and {:.0f} out a second, {:.2f} and {:.2f} MB/s\n",
             rate(&Traffic::frames_received), rate(&Traffic::frames_sent),
             rate(&Traffic::bytes_received) / 1e6, rate(&Traffic::bytes_sent) / 1e6);
  fmt::print(
      "  callbacks, timed on this machine: coordinator {:.3f} cores, longest {:.0f} ms; another node {:.3f} "
      "cores\n",
      seconds(coordinator_time_.total) / elapsed_s, 1e3 * seconds(coordinator_time_.longest),
      seconds(ordinary_time_.total) / elapsed_s);
}

}  // namespace tidewright::sim
