// Put in front of a physics file, to make a job last by the clock and not by the machine's speed.
// It only sleeps, so no record depends on it.
#include <unistd.h>

#include <cstdlib>
#include <string>
#include <tidewright/physics.hpp>
namespace tw = tidewright;

class Pace {
 public:
  explicit Pace(const tw::Parameters& p)
      : step_us_(std::getenv("UNPACED") ? 0 : p.number("step_us")),
        crawl_after_(p.number("crawl_after")),
        gate_(p.text("gate")) {}

  // Costs nothing once the file `gate` exists. Until then the end of the run is ten times slower, so
  // that even a slow test gets its faults in first.
  void pay(int steps, double time) const {
    static thread_local double owed_us = 0;
    owed_us += steps * step_us_ * (time > crawl_after_ ? 10 : 1);
    if (owed_us < 1000) return;
    if (access(gate_.c_str(), F_OK) != 0) usleep(static_cast<useconds_t>(owed_us));
    owed_us = 0;
  }

 private:
  double step_us_, crawl_after_;
  std::string gate_;
};
