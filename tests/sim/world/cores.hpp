// A machine's processor, which several processes may share.
#pragma once

#include "sim/world/dice.hpp"

namespace tidewright::sim {

class Cores {
 public:
  // What multiplies the time of any work: on one core while the others rest, and with all of them busy.
  struct Slowness {
    double alone = 1, together = 1;
    double link = 1, disk = 1;  // the same, for the bytes of their machine
  };

  explicit Cores(unsigned count, Slowness slowness = {1, 1, 1, 1}) : count_(count), slowness_(slowness) {}

  const Slowness& usual() const { return slowness_; }
  void take() { ++wanted_; }
  void give_back(unsigned threads) { wanted_ -= threads; }
  // What multiplies the time of one more thread's work. Where cores are too few, it grows in proportion.
  double slowness(Duration now) const;
  // The part of that time in which the thread has a core.
  double efficiency(Duration now) const;
  // The host gives the machine only this part of its cores' time.
  void set_share(double share) { share_ = share; }

  // Network threads, and a virtual network's tunnel, run on these same cores. Returns how long this takes.
  Duration work_aside(Duration now, Duration cpu);
  Duration aside_cpu() const { return aside_cpu_; }

 private:
  double aside_load(Duration now) const;
  double other_threads(Duration now) const { return wanted_ + (aside_load_ > 0 ? aside_load(now) : 0); }
  double pace(double others) const;  // while that many other threads want cores

  const unsigned count_;
  const Slowness slowness_;
  double share_ = 1;
  unsigned wanted_ = 0;
  Duration aside_used_at_{}, aside_cpu_{};
  double aside_load_ = 0;  // in cores, lately
};

}  // namespace tidewright::sim
