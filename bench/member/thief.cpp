// Takes a share of every core of this machine, a few milliseconds at a time, as an oversold host does.
//
//   thief SHARE PLACE MACHINES SECONDS      as root, on each machine, with its own PLACE from 0
//
// Only two of the machines are robbed at a time. Which two goes by the clock, and changes every 9 seconds.
#include <sched.h>

#include <chrono>
#include <random>
#include <string>
#include <thread>
#include <vector>

int main(int count, char** words) {
  using Clock = std::chrono::system_clock;
  using Seconds = std::chrono::duration<double>;
  if (count != 5) return 2;
  const double share = std::stod(words[1]);
  const long place = std::stol(words[2]), machines = std::stol(words[3]);
  const auto end = Clock::now() + Seconds(std::stod(words[4]));
  const auto rob = [&](unsigned core) {
    cpu_set_t cores{};
    CPU_SET(core, &cores);
    const sched_param priority{1};
    if (sched_setaffinity(0, sizeof cores, &cores) != 0 || sched_setscheduler(0, SCHED_FIFO, &priority) != 0)
      std::quick_exit(1);
    std::mt19937 random(core);
    while (Clock::now() < end) {
      const long turn = Clock::now().time_since_epoch() / std::chrono::seconds(9);
      const bool is_robbed = (5 * turn + place) % machines < 2;
      const Seconds period(std::uniform_real_distribution(2e-3, 12e-3)(random));
      for (const auto until = Clock::now() + share * period; is_robbed && Clock::now() < until;) {
      }
      std::this_thread::sleep_for(is_robbed ? (1 - share) * period : Seconds(0.1));
    }
  };
  std::vector<std::jthread> threads;
  for (unsigned core = 0; core < std::thread::hardware_concurrency(); ++core) threads.emplace_back(rob, core);
}
