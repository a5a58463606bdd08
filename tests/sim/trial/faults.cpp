#include "sim/trial/faults.hpp"

#include <fmt/format.h>

namespace tidewright::sim {

const std::vector<Faults::Kind>& Faults::kinds() {
  static const std::vector<Kind> kinds = {
      {"kill", &Faults::kill, true},
      {"power loss", &Faults::cut_power, true},
      {"pause", &Faults::pause, true},
      {"slow node", &Faults::slow_down, true},
      {"clock leap", &Faults::leap_clock},
      {"partition", &Faults::partition, true},
      {"deaf node", &Faults::deafen, true},
      {"mute node", &Faults::mute, true},
      {"cut link", &Faults::cut_link, true},
      {"flapping", &Faults::flap},
      {"resets", &Faults::reset_connections},
      {"lost frames", &Faults::lose_frames},
      {"registry outage", &Faults::stop_registry},
      {"registry out of reach", &Faults::hide_registry, true},
      {"doubtful commits", &Faults::fail_commits},
      {"full disk", &Faults::fill_disk, true},
      {"failing fsync", &Faults::fail_syncs, true},
      {"stalled disk", &Faults::stall_disk},
      {"bit flip", &Faults::flip_bits},
      {"torn file", &Faults::tear_files},
      {"empty disk", &Faults::empty_disk},
      {"old disk", &Faults::restore_old_disk},
  };
  return kinds;
}

const std::vector<Faults::Kind>& Faults::recurring_kinds() {
  static const std::vector<Kind> kinds = {
      {"endless restarts", &Faults::keep_restarting, true},
      {"endless pauses", &Faults::keep_pausing, true},
      {"endless partitions", &Faults::keep_cutting_off, true},
  };
  return kinds;
}

Faults::Faults(World& world, Cluster& cluster, Durability& durability, std::vector<Machine*> others,
               Dice dice)
    : world_(world),
      cluster_(cluster),
      durability_(durability),
      others_(std::move(others)),
      dice_(dice),
      backups_(cluster.size(), {Drive::Files{}}) {}

Faults::Undo Faults::deal(const Kind& kind, const Victims& victims, bool lasting) {
  lasting_ = lasting;
  Undo undo = (this->*kind.deal)(victims);
  if (lasting) lost_.insert(victims.begin(), victims.end());
  return undo && !lasting ? undo : [] {};
}

void Faults::start(std::size_t node) {
  if (!cluster_.machine(node).running() && !is_lost(node)) cluster_.start(node);
}

void Faults::back_up_drives() {
  for (std::size_t node = 0; node < cluster_.size(); ++node) {
    backups_[node].push_back(cluster_.machine(node).drive.files());
  }
}

void Faults::end_process(std::size_t node, bool with_power) {
  with_power ? cluster_.machine(node).lose_power() : cluster_.machine(node).kill();
  durability_.on_death(node);
}

Faults::Undo Faults::kill(const Victims& victims) {
  for (const std::size_t node : victims) end_process(node, false);
  const Duration spread = dice_.one_of<Duration>({10ms, 3s});
  return [=, this] {
    for (const std::size_t node : victims)
      world_.after(dice_.between(0s, spread), [=, this] { start(node); });
  };
}

Faults::Undo Faults::cut_power(const Victims& victims) {
  for (const std::size_t node : victims) end_process(node, true);
  return kill(victims);
}

Faults::Undo Faults::on_processes(const Victims& victims, const std::function<void(Process&)>& harm,
                                  std::function<void(Process&)> mend) {
  std::vector<Process*> processes;
  for (const std::size_t node : victims) {
    if (Process* process = cluster_.machine(node).running()) harm(*processes.emplace_back(process));
  }
  if (!mend) return {};
  return [=] {
    for (Process* process : processes) mend(*process);
  };
}

Faults::Undo Faults::pause(const Victims& victims) {
  return on_processes(
      victims, [](Process& process) { process.loop.pause(); },
      [](Process& process) { process.loop.resume(); });
}

Faults::Undo Faults::slow_down(const Victims& victims) {
  const double factor = lasting_ ? 10 : dice_.one_of({3, 10, 50});
  return on_processes(
      victims, [=](Process& process) { process.loop.slow_down(factor); },
      [](Process& process) { process.loop.slow_down(1); });
}

Faults::Undo Faults::leap_clock(const Victims& victims) {
  return on_processes(victims, [this](Process& process) {
    process.clock.leap(dice_.any_scale(100ms, 48h));
    process.clock.shift_calendar(dice_.one_of({-1e6, -60.0, 60.0, 1e6}));
  });
}

Faults::Paths Faults::paths_between(const Victims& victims, bool outward, bool inward) {
  std::vector<std::size_t> inside, outside;
  for (std::size_t node = 0; node < cluster_.size(); ++node) {
    (std::ranges::count(victims, node) > 0 ? inside : outside).push_back(cluster_.machine(node).number);
  }
  // A user who is cut off for good from the side that does the work could never learn that it was done.
  if (!lasting_) {
    for (const Machine* other : others_) (dice_.chance(0.3) ? inside : outside).push_back(other->number);
  }
  Paths paths;
  for (const std::size_t in : inside) {
    for (const std::size_t out : outside) {
      if (outward) paths.emplace_back(in, out);
      if (inward) paths.emplace_back(out, in);
    }
  }
  return paths;
}

Faults::Undo Faults::cut(Paths paths) {
  for (const auto& [from, to] : paths) world_.fabric.cut(from, to);
  return [=, this] {
    for (const auto& [from, to] : paths) world_.fabric.mend(from, to);
  };
}

// The registry's quorum may be on either side, or be reached by both.
Faults::Undo Faults::partition(const Victims& victims) {
  const Undo mend = cut(paths_between(victims, true, true));
  if (dice_.chance(0.4)) return mend;
  return [mend, reveal = hide_registry(victims)] {
    mend();
    reveal();
  };
}

Faults::Undo Faults::deafen(const Victims& victims) { return cut(paths_between(victims, false, true)); }

Faults::Undo Faults::mute(const Victims& victims) { return cut(paths_between(victims, true, false)); }

Faults::Undo Faults::cut_link(const Victims& victims) {
  const std::size_t node = victims.front(),
                    other = (node + dice_.between(1, cluster_.size() - 1)) % cluster_.size();
  const std::size_t one_end = cluster_.machine(node).number, other_end = cluster_.machine(other).number;
  return cut({{one_end, other_end}, {other_end, one_end}});
}

Faults::Undo Faults::flap(const Victims& victims) {
  const auto going_on = std::make_shared<bool>(true);
  flap_again(paths_between(victims, true, true), going_on, dice_.any_scale(50ms, 4s));
  return [going_on] { *going_on = false; };
}

void Faults::flap_again(Paths paths, std::shared_ptr<bool> going_on, Duration period) {
  if (!*going_on) return;
  const Duration down = dice_.between(period / 2, period), up = dice_.between(period / 2, period);
  world_.after(down, cut(paths));
  world_.after(down + up, [=, this] { flap_again(paths, going_on, period); });
}

Faults::Undo Faults::keep_restarting(const Victims& victims) {
  return recur([=, this, with_power = dice_.chance(0.3)]() -> Undo {
    for (const std::size_t node : victims) end_process(node, with_power);
    return [=, this] {
      for (const std::size_t node : victims)
        if (!cluster_.machine(node).running()) cluster_.start(node);
    };
  });
}

Faults::Undo Faults::keep_pausing(const Victims& victims) {
  return recur([=, this] { return pause(victims); });
}

Faults::Undo Faults::keep_cutting_off(const Victims& victims) {
  return recur([this, paths = paths_between(victims, true, true)] { return cut(paths); });
}

Faults::Undo Faults::recur(const std::function<Undo()>& harm) {
  const Duration down = dice_.any_scale(50ms, 5s), up = dice_.any_scale(100ms, dice_.one_of({5s, 70s}));
  world_.remark(fmt::format("FAULT lasts {} ms, and recurs after {} ms", down / 1ms, up / 1ms));
  recur_every(down, up, harm);
  return {};
}

void Faults::recur_every(Duration down, Duration up, const std::function<Undo()>& harm) {
  world_.after(down, harm());
  world_.after(down + up, [=, this] { recur_every(down, up, harm); });
}

Faults::Undo Faults::reset_connections(const Victims& victims) {
  for (int time = dice_.between(1, 8); time > 0; --time) {
    world_.after(dice_.any_scale(100us, 500ms), [=, this] {
      on_processes(victims, [](Process& process) { process.network.reset_connections(0.7); });
    });
  }
  return {};
}

Faults::Undo Faults::lose_frames(const Victims&) {
  NetworkConditions& network = world_.conditions.network;
  network.loss_chance = dice_.one_of({0.0, 0.01, 0.1, 0.4});
  network.reorder_chance = dice_.one_of({0.01, 0.2});
  return [&network] { network.loss_chance = network.reorder_chance = 0; };
}

Faults::Undo Faults::stop_registry(const Victims&) {
  world_.registry.down = true;
  return [this] { world_.registry.down = false; };
}

Faults::Undo Faults::hide_registry(const Victims& victims) {
  std::multiset<std::size_t>& cut_off = world_.registry.cut_off;
  for (const std::size_t node : victims) cut_off.insert(cluster_.machine(node).number);
  return [this, victims, &cut_off] {
    for (const std::size_t node : victims) cut_off.erase(cut_off.find(cluster_.machine(node).number));
  };
}

Faults::Undo Faults::fail_commits(const Victims&) {
  world_.conditions.registry.error_chance = dice_.one_of({0.1, 0.4, 0.8});
  return [this] { world_.conditions.registry.error_chance = 0; };
}

Faults::Undo Faults::fill_disk(const Victims& victims) {
  const std::uint64_t capacity_bytes = Drive(dice_).capacity_bytes;
  for (const std::size_t node : victims) {
    Drive& drive = cluster_.machine(node).drive;
    drive.capacity_bytes = drive.used_bytes() + dice_.below(2 * KiB);
    drive.hides_fullness = dice_.chance(0.5);
  }
  return [=, this] {
    for (const std::size_t node : victims) cluster_.machine(node).drive.capacity_bytes = capacity_bytes;
  };
}

Faults::Undo Faults::fail_syncs(const Victims& victims) {
  for (const std::size_t node : victims)
    cluster_.machine(node).drive.sync_failure_chance = dice_.one_of({0.3, 1.0});
  return [=, this] {
    for (const std::size_t node : victims) cluster_.machine(node).drive.sync_failure_chance = 0;
  };
}

Faults::Undo Faults::stall_disk(const Victims& victims) {
  const double factor =
      static_cast<double>(dice_.any_scale(300ms, 10s).count()) / world_.conditions.disk.sync_latency.count();
  return on_processes(
      victims, [=](Process& process) { process.disk.slow_down(factor); },
      [](Process& process) { process.disk.slow_down(1); });
}

// Under a running process, or while there is none.
Faults::Undo Faults::damage(const Victims& victims, const std::function<void(Drive&)>& harm) {
  const Undo restart = dice_.chance(0.5) ? kill(victims) : Undo{};
  for (const std::size_t node : victims) {
    for (int time = dice_.between(1, 4); time > 0; --time) durability_.damage(node, harm);
  }
  return restart;
}

Faults::Undo Faults::flip_bits(const Victims& victims) { return damage(victims, &Drive::flip_a_bit); }

Faults::Undo Faults::tear_files(const Victims& victims) { return damage(victims, &Drive::tear_a_file); }

Faults::Undo Faults::empty_disk(const Victims& victims) {
  const Undo restart = dice_.chance(0.5) ? kill(victims) : cut_power(victims);
  for (const std::size_t node : victims) {
    durability_.damage(node, [](Drive& drive) { drive.replace_with({}); });
  }
  return restart;
}

Faults::Undo Faults::restore_old_disk(const Victims& victims) {
  const Undo restart = dice_.chance(0.5) ? kill(victims) : cut_power(victims);
  for (const std::size_t node : victims) {
    durability_.damage(node, [&](Drive& drive) { drive.replace_with(dice_.one_of(backups_[node])); });
  }
  return restart;
}

}  // namespace tidewright::sim
