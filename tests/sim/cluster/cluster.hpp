// The shipped node::Node, many times over, in a shell that has neither threads nor sockets. A task
// is really run, at once, and is handed back after the time that its effort would have taken.
#pragma once

#include <set>

#include "node/node.hpp"
#include "sim/world/world.hpp"

namespace tidewright::traversal {
class Work;
}

namespace tidewright::sim {

struct TaskCosts {
  double step_ns = 50;
  double particle_ns = 100;  // for each one in a task: queueing, sorting and posting it
  double visit_ns = 0;       // for each brick in a task, which comes cold to the cache
  double field_byte_ns = 1;
  Duration task = 2us;
  Duration task_max = 1h;
  // Up to this much more is spent while the node serves its messages, as a real one does in a slow task.
  Duration overrun_max{};
  // A node that finds no task does not look again for this long. The real one does, so this only saves our
  // time.
  Duration rest{};
  std::vector<double> dearness;       // of a step, by member; 1 for those beyond it
  bool tells_processor_time = false;  // as a real system does, so that nodes know their availability
};

class Cluster {
 public:
  Cluster(World& world, TaskCosts costs) : world_(world), costs_(costs) {}

  // Nodes are known here by the order of adding, which need not be that of their ids.
  void add(node::Settings settings, std::shared_ptr<Cores> cores = nullptr);
  void start(std::size_t index, control::Reign lapsed = {});

  std::size_t size() const { return places_.size(); }
  Machine& machine(std::size_t index) const { return *places_[index].machine; }
  const node::Settings& settings(std::size_t index) const { return places_[index].settings; }
  std::optional<std::size_t> index_of(std::string_view address) const;
  std::vector<std::string> contacts() const;

  const traversal::Task::Effort& effort() const { return effort_; }  // of all tasks so far
  void reset_effort() { effort_ = {}; }
  std::size_t last_to_step() const { return last_to_step_; }

  bool restarts_on_lapse = false;  // as the real shell does, if the registry is new or has gone back
  std::set<std::size_t> idlers;    // nodes that serve messages, but whose threads take no task
  std::function<void(const traversal::Work&)> on_work = [](const auto&) {};  // before it runs
  std::function<void(const traversal::Work&)> on_worked = [](const auto&) {};

 private:
  class Shell;
  struct Place {
    Machine* machine;
    node::Settings settings;
  };

  World& world_;
  const TaskCosts costs_;
  std::vector<Place> places_;
  traversal::Task::Effort effort_;
  std::size_t last_to_step_ = 0;
};

}  // namespace tidewright::sim
