// Each fault that can be dealt, together with the way to undo it.
#pragma once

#include "sim/trial/durability.hpp"

namespace tidewright::sim {

using Victims = std::vector<std::size_t>;  // nodes, by their index in the cluster

class Faults {
 public:
  using Undo = std::function<void()>;
  struct Kind {
    std::string_view name;
    Undo (Faults::*deal)(const Victims&);
    // The cluster must finish its jobs even if this one is never undone.
    bool may_last = false;
  };
  static const std::vector<Kind>& kinds();
  static const std::vector<Kind>& recurring_kinds();  // which are dealt only as lasting ones

  // `others` are the machines of users.
  Faults(World& world, Cluster& cluster, Durability& durability, std::vector<Machine*> others, Dice dice);

  Undo deal(const Kind& kind, const Victims& victims, bool lasting);
  void start(std::size_t node);  // unless it is running, or is lost
  // Keeps what is on each drive now, for a later old copy.
  void back_up_drives();
  // A lost node is under a fault that will never be undone.
  bool is_lost(std::size_t node) const { return lost_.contains(node); }

 private:
  Undo kill(const Victims& victims);
  Undo cut_power(const Victims& victims);
  Undo pause(const Victims& victims);
  Undo slow_down(const Victims& victims);
  Undo leap_clock(const Victims& victims);

  Undo partition(const Victims& victims);
  Undo deafen(const Victims& victims);
  Undo mute(const Victims& victims);
  Undo cut_link(const Victims& victims);
  Undo flap(const Victims& victims);
  Undo reset_connections(const Victims& victims);
  Undo lose_frames(const Victims& victims);

  Undo stop_registry(const Victims& victims);
  Undo hide_registry(const Victims& victims);
  Undo fail_commits(const Victims& victims);

  Undo fill_disk(const Victims& victims);
  Undo fail_syncs(const Victims& victims);
  Undo stall_disk(const Victims& victims);
  Undo flip_bits(const Victims& victims);
  Undo tear_files(const Victims& victims);
  Undo empty_disk(const Victims& victims);
  Undo restore_old_disk(const Victims& victims);

  Undo keep_restarting(const Victims& victims);
  Undo keep_pausing(const Victims& victims);
  Undo keep_cutting_off(const Victims& victims);
  // Deals it and undoes it, for ever. The periods lie on either side of each of the cluster's graces.
  Undo recur(const std::function<Undo()>& harm);
  void recur_every(Duration down, Duration up, const std::function<Undo()>& harm);

  using Paths = std::vector<std::pair<std::size_t, std::size_t>>;
  Paths paths_between(const Victims& victims, bool outward, bool inward);
  Undo cut(Paths paths);
  void flap_again(Paths paths, std::shared_ptr<bool> going_on, Duration period);
  Undo on_processes(const Victims& victims, const std::function<void(Process&)>& harm,
                    std::function<void(Process&)> mend = {});
  Undo damage(const Victims& victims, const std::function<void(Drive&)>& harm);
  void end_process(std::size_t node, bool with_power);

  World& world_;
  Cluster& cluster_;
  Durability& durability_;
  const std::vector<Machine*> others_;
  Dice dice_;
  std::vector<std::vector<Drive::Files>> backups_;  // by node
  std::set<std::size_t> lost_;
  bool lasting_ = false;  // the fault being dealt
};

}  // namespace tidewright::sim
