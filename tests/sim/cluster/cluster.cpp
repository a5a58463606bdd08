#include "sim/cluster/cluster.hpp"

#include <list>

#include "traversal/work.hpp"

namespace tidewright::sim {

class Cluster::Shell {
 public:
  Shell(Cluster& cluster, std::size_t index, Process& process, node::Settings settings)
      : cluster_(cluster),
        index_(index),
        loop_(process.loop),
        node_(process.platform(), std::move(settings)) {
    loop_.when_idle([this] { take_tasks(); });
  }

 private:
  void take_tasks() {
    if (resting_) {
      called_while_resting_ = true;
      return;
    }
    const TaskCosts& costs = cluster_.costs_;
    while (loop_.has_free_thread() && !is_overrun() && !cluster_.idlers.contains(index_)) {
      std::unique_ptr<traversal::Task> next = node_.next_task();
      if (!next) return rest();
      auto& work = dynamic_cast<traversal::Work&>(*next);
      cluster_.on_work(work);
      const Duration cost = charge(next->run(), dearness_of(work));
      cluster_.on_worked(work);
      // Seeding would look at the real clock if it knew its processor time.
      const bool is_timed = costs.tells_processor_time && !work.seeding;
      const double efficiency = is_timed ? loop_.cores().efficiency(cluster_.world_.now()) : 0;
      for (traversal::Work::Visit& visit : work.visits) visit.outcome.worker_ns = 0;
      const auto task = out_.insert(out_.end(), std::move(next));
      const Duration overrun = std::clamp<Duration>(cost - costs.task_max, 0s, costs.overrun_max);
      loop_.occupy_thread(std::min(cost, costs.task_max), [=, this](Duration took) {
        if (is_timed) (*task)->processor_time = scaled(took, efficiency);
        const auto finish = [=, this] {
          node_.finish(std::move(*task), took + overrun);
          out_.erase(task);
        };
        overrun > 0s ? loop_.after(overrun, finish) : finish();
      });
    }
  }

  bool is_overrun() const {
    return cluster_.costs_.overrun_max > 0s && out_.size() >= cluster_.settings(index_).threads;
  }

  void rest() {
    if (cluster_.costs_.rest == Duration{}) return;
    resting_ = true;
    cluster_.world_.after(cluster_.costs_.rest, [this, &loop = loop_] {
      if (loop.stopped()) return;
      resting_ = false;
      if (std::exchange(called_while_resting_, false)) loop.deliver([] {});
    });
  }

  double dearness_of(const traversal::Work& work) const {
    const std::vector<double>& dearness = cluster_.costs_.dearness;
    const std::uint32_t member = work.visits.empty() ? 0 : work.visits.front().queue.member;
    return member < dearness.size() ? dearness[member] : 1;
  }

  Duration charge(const traversal::Task::Effort& effort, double dearness) {
    cluster_.effort_.steps += effort.steps;
    cluster_.effort_.visits += effort.visits;
    cluster_.effort_.particles += effort.particles;
    cluster_.effort_.field_bytes_generated += effort.field_bytes_generated;
    if (effort.steps > 0) cluster_.last_to_step_ = index_;
    const TaskCosts& costs = cluster_.costs_;
    const double ns = effort.steps * costs.step_ns * dearness + effort.particles * costs.particle_ns +
                      effort.visits * costs.visit_ns + effort.field_bytes_generated * costs.field_byte_ns;
    return costs.task + scaled(1ns, ns);
  }

  Cluster& cluster_;
  const std::size_t index_;
  EventLoop& loop_;
  bool resting_ = false, called_while_resting_ = false;
  node::Node node_;
  std::list<std::unique_ptr<traversal::Task>> out_;
};

void Cluster::add(node::Settings settings, std::shared_ptr<Cores> cores) {
  Machine& machine = world_.add_machine(settings.address, std::move(cores));
  machine.drive.keeps_cache = false;
  places_.push_back({&machine, std::move(settings)});
}

void Cluster::start(std::size_t index, control::Reign lapsed) {
  node::Settings own = settings(index);
  Process& process = machine(index).start(own.threads);
  own.renewal.lapsed = lapsed;
  if (costs_.tells_processor_time)
    own.loop_processor_time = [&loop = process.loop] { return loop.callback_time(); };
  if (restarts_on_lapse) {
    own.renewal.start_anew = [this, index, &loop = process.loop](control::Reign reign) {
      world_.after(0s, [this, index, &loop, reign] {
        if (loop.stopped()) return;
        machine(index).kill();
        start(index, reign);
      });
    };
  }
  process.host<Shell>(*this, index, process, std::move(own));
}

std::optional<std::size_t> Cluster::index_of(std::string_view address) const {
  for (std::size_t index = 0; index < size(); ++index) {
    if (settings(index).address == address) return index;
  }
  return std::nullopt;
}

std::vector<std::string> Cluster::contacts() const {
  constexpr std::size_t contacts_max = 3;
  std::vector<std::string> contacts;
  for (std::size_t index = 0; index < std::min(size(), contacts_max); ++index) {
    contacts.push_back(settings(index).address);
  }
  return contacts;
}

}  // namespace tidewright::sim
