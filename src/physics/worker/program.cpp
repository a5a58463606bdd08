#include "physics/worker/program.hpp"

#include "base/item_size.hpp"
#include "job/plan.hpp"
#include "physics/visits/line_up.hpp"
#include "physics/worker/inspection.hpp"
#include "physics/worker/pool.hpp"

namespace tidewright::physics::worker {
namespace {

constexpr std::size_t seeded_at_once_max = 4096;

class WorkerStepper final : public Stepper {
 public:
  explicit WorkerStepper(Pool& pool)
      : Stepper(pool.stage().job->particle_bytes()),
        pool_(pool),
        stage_(pool.stage()),
        record_bytes_(stage_.job->record_bytes()),
        desk_bytes_(Desk::particle_bytes_max / particle_bytes_ * particle_bytes_),
        line_up_(particle_bytes_),
        inspection_(stage_),
        delivery_(particle_bytes_) {}

  Result<> seed_some(job::TrajectoryRange range, std::span<const job::Seed> rows,
                     field::BrickProvider& bricks, std::span<std::byte> particles,
                     SeedingTurn turn) override {
    const std::size_t rows_max = sizeof(Desk::message) / 2 / std::max(job::seed_row_bytes(*stage_.job), 1UL);
    const std::size_t most = std::min({seeded_at_once_max, desk_bytes_ / particle_bytes_, rows_max});
    const auto began = std::chrono::steady_clock::now();
    const std::uint64_t count = stage_.job->seeding.count;
    seeding_s_ = 0;
    for (Trajectory first = range.first, end = 0; first < range.end; first = end) {
      const auto member = static_cast<std::uint32_t>(first / count);
      end = std::min({first + most, range.end, (member + 1) * count});
      const auto places =
          particles.subspan((first - range.first) * particle_bytes_, (end - first) * particle_bytes_);
      const std::uint64_t wanted = count_unseeded(places, particle_bytes_);
      if (wanted == 0) continue;
      Seed seed{.range = {first, end}, .turn = turn};
      if (!rows.empty())
        seed.rows.assign(&rows[first - range.first], rows.data() + (seed.range.end - range.first));
      std::uint64_t left = 0;
      const auto attempt_seeding = [&](Worker& worker, const Precautions&) -> Served<> {
        std::copy_n(places.data(), places.size(), worker.desk().particles.data());
        const Served<Done> done = worker.carry_out(seed, &bricks, member);
        TW_TRY(done);
        for (const Visited& each : done->visited) seeding_s_ += static_cast<double>(each.worker_ns) / 1e9;
        const std::span seeded = room_in(particles_, places.size());
        std::copy_n(worker.desk().particles.data(), seeded.size(), seeded.data());
        left = count_unseeded(seeded, particle_bytes_);
        const bool had_no_limit = turn.count_max >= wanted && turn.ns_max == SeedingTurn().ns_max;
        if (left >= (had_no_limit ? 1 : wanted) || !inspection_.are_seeds(first, seeded)) return nonsense();
        std::copy_n(seeded.data(), seeded.size(), places.data());
        return {};
      };
      TW_TRY(pool_.use(attempt_seeding));
      turn.count_max -= std::min(turn.count_max, wanted - left);
      if (left > 0 || turn.count_max == 0 ||
          std::chrono::steady_clock::now() - began >= std::chrono::nanoseconds(turn.ns_max))
        break;
    }
    return {};
  }

  double worker_seeding_s() const override { return seeding_s_; }

  // Nearly every task fits on the desk. Any other goes in parts.
  Result<std::vector<Visited>> advance(const Task& task, field::BrickProvider& bricks,
                                       Outlet& outlet) override {
    Turn turn{task, bricks, outlet};
    Part part;
    std::size_t bytes = 0;
    for (std::size_t i = 0; i < task.visits.size(); ++i) {
      ByteView rest = task.visits[i].particles;
      do {
        if (bytes == desk_bytes_ || part.visits.size() == Worker::visits_max) {
          TW_TRY(finish(turn, std::exchange(part, {.first = i})));
          bytes = 0;
        }
        const ByteView taken = rest.first(std::min(rest.size(), desk_bytes_ - bytes));
        part.visits.emplace_back(task.visits[i]).particles = taken;
        bytes += taken.size();
        rest = rest.subspan(taken.size());
      } while (!rest.empty());
    }
    if (!part.visits.empty()) TW_TRY(finish(turn, std::move(part)));
    return std::move(turn.visited);
  }

 private:
  // One call of advance().
  struct Turn {
    const Task& task;
    field::BrickProvider& bricks;
    Outlet& outlet;
    std::vector<Visited> visited = std::vector<Visited>(task.visits.size());
    std::chrono::steady_clock::time_point began = std::chrono::steady_clock::now();
    bool has_lost = false, is_over = false;
  };
  // Some of a task's particles, from its visits `first` and on.
  struct Part {
    std::size_t first = 0;
    std::vector<Visit> visits;
  };

  // A particle that loses its worker after a fill value is stepped alone, so that nobody meets it again. Any
  // number may do that, so the rest go on only while the task has time. Otherwise they depart as they came.
  Result<> finish(Turn& turn, Part whole) {
    for (std::vector<Part> parts = {std::move(whole)}; !parts.empty();) {
      const Part part = std::move(parts.back());
      parts.pop_back();
      if (turn.is_over) {
        for (const Visit& visit : part.visits)
          if (!visit.particles.empty()) turn.outlet.depart(visit.window, visit.brick, visit.particles);
        continue;
      }
      Precautions precautions;
      const Result<bool> is_done = pool_.use_until_forgiven(attempt_at(turn, part), precautions);
      TW_TRY(is_done);
      if (!*is_done) {
        const Trajectory lost =
            turn.task.member * stage_.job->seeding.count + precautions.missing.back().first;
        const std::optional<Part> alone = single_out(lost, part, parts);
        if (!alone) return tl::unexpected(nonsense().value().error);
        TW_TRY(pool_.use(attempt_at(turn, *alone), std::move(precautions)));
        turn.has_lost = true;
      }
      turn.is_over =
          turn.has_lost && std::chrono::steady_clock::now() - turn.began >= turn.task.visit_time_max;
    }
    return {};
  }

  // The rest of the part is added to `others`, in pieces, so that the next loss undoes less.
  std::optional<Part> single_out(Trajectory trajectory, const Part& part, std::vector<Part>& others) const {
    std::optional<Part> alone;
    for (std::size_t i = 0; i < part.visits.size(); ++i) {
      const auto part_of = [&](ByteView particles) {
        Part piece{part.first + i, {part.visits[i]}};
        piece.visits[0].particles = particles;
        return piece;
      };
      ByteView rest = part.visits[i].particles;
      for (std::size_t at = 0; !alone && at < rest.size(); at += particle_bytes_) {
        if (load<job::ParticleHeader>(&rest[at]).trajectory != trajectory) continue;
        if (at > 0) others.push_back(part_of(rest.first(at)));
        alone = part_of(rest.subspan(at, particle_bytes_));
        rest = rest.subspan(at + particle_bytes_);
      }
      if (!rest.empty()) others.push_back(part_of(rest));
    }
    return alone;
  }

  Pool::Attempt attempt_at(Turn& turn, const Part& part) {
    return [this, &turn, &part](Worker& worker, const Precautions& precautions) {
      return attempt(worker, precautions, {turn.task.member, part.visits, turn.task.visit_time_max},
                     turn.bricks, turn.outlet, std::span(turn.visited).subspan(part.first));
    };
  }

  // The outlet gets nothing until the worker has answered. Any failure after that is final.
  Served<> attempt(Worker& worker, const Precautions& precautions, const Task& task,
                   field::BrickProvider& bricks, Outlet& outlet, std::span<Visited> visited) {
    // A search has the time to come to a batch's fault, and no more, since no particle may be at fault.
    // But one for a crash must come to it, and is the job's last.
    auto time_max = precautions.seeks_a_crash ? std::chrono::nanoseconds::max() : task.visit_time_max;
    if (precautions.one_at_a_time && time_max != std::chrono::nanoseconds::max())
      time_max *= 2 * batch_size_max;
    Advance advance{task.member, time_max.count(), {}, precautions};
    for (const Visit& visit : task.visits) {
      const auto count = static_cast<std::uint32_t>(visit.particles.size() / particle_bytes_);
      advance.visits.push_back({visit.window, visit.brick, count, visit.may_linger, visit.until});
      for (int s = 0; s < 2; ++s) {
        const Served<Location> location =
            worker.lend(bricks, {task.member, stage_.windows.snapshots(visit.window)[s], visit.brick});
        TW_TRY(location);
        advance.visits.back().bricks[s] = *location;
      }
    }
    Desk& desk = worker.desk();
    std::size_t particles = 0;
    for (const Visit& visit : task.visits) particles = lay_out(visit, particles, desk);

    records_.clear();
    const auto began = std::chrono::steady_clock::now();
    const std::uint64_t records_max = inspection_.records_max(task);
    const auto fits = [&](std::size_t count) {
      return count <= desk.record_places.size() && count * record_bytes_ <= desk.record_values.size() &&
             records_.places.size() + count <= records_max;
    };
    const Served<Done> done =
        worker.carry_out(std::move(advance), &bricks, task.member, [&](TakeRecords taken) {
          const std::size_t count = taken.count, sum_bytes = count * sizeof(sums::Entry);
          if (taken.are_sums)
            return sum_bytes <= desk.record_values.size() &&
                   take_sums(task, std::span(desk.record_values).first(sum_bytes));
          if (!fits(count)) return false;
          records_.places.insert(records_.places.end(), desk.record_places.data(),
                                 desk.record_places.data() + count);
          append(records_.values, std::span(desk.record_values).first(count * record_bytes_));
          return true;
        });
    TW_TRY(done);
    const std::uint64_t took_ns = std::chrono::nanoseconds(std::chrono::steady_clock::now() - began).count();
    if (!take_sums(task, done->sums) || done->visited.size() != task.visits.size() || !fits(done->records) ||
        !deliver_records(records_.places, records_.values, particles, outlet) ||
        !deliver_records(std::span(desk.record_places).first(done->records), desk.record_values, particles,
                         outlet))
      return nonsense();
    if (!records_.sums.empty()) outlet.add(records_.sums);
    if (!deliver_particles(task, desk, outlet, visited)) return nonsense();
    for (std::size_t i = 0; i < task.visits.size(); ++i) {
      visited[i].strayed |= done->visited[i].strayed;
      visited[i].worker_ns += std::min(done->visited[i].worker_ns, took_ns);
    }
    return {};
  }

  // In the order in which they will take their lanes, so that every later pass is through consecutive bytes.
  // `number` is the first's on the desk, and the next visit's is returned.
  std::size_t lay_out(const Visit& visit, std::size_t number, Desk& desk) {
    const LineUp::Queue waiting = stage_.manner.pace == Pace::plain
                                      ? line_up_.as_they_lie(visit.particles)
                                      : line_up_.of(visit.particles, stage_.edges.interior(visit.brick));
    inspection_.expect(number + waiting.size());
    with_item_size<sizeof(job::ParticleHeader), 96>(particle_bytes_, [&](auto size) {
      for (LineUp::Queue rest = waiting; !rest.empty();) {
        const std::size_t place = number + rest.taken();
        const std::byte* const particle = rest.particle(rest.take());
        std::byte* const to = &desk.particles[place * size];
        __builtin_prefetch(to + 2 * KiB, 1);
        copy_item(particle, size, to);
        inspection_.note_given(place, particle);
      }
    });
    return number + waiting.size();
  }

  // Calls take(the visit's number, its first particle's number in the task, particles), until that fails.
  bool for_each_part(const Task& task, auto take) const {
    const std::size_t bytes_max = particles_in_a_part(particle_bytes_) * particle_bytes_;
    std::size_t number = 0;
    for (std::size_t i = 0; i < task.visits.size(); ++i) {
      for (ByteView rest = task.visits[i].particles; !rest.empty();) {
        const ByteView part = rest.first(std::min(rest.size(), bytes_max));
        if (!take(i, number, part)) return false;
        number += part.size() / particle_bytes_;
        rest = rest.subspan(part.size());
      }
    }
    return true;
  }

  // These may lie on the desk. Places are copied before they are inspected, and any values will do.
  bool deliver_records(std::span<const Records::Place> places, ByteView values, std::size_t particles,
                       Outlet& outlet) {
    for (std::size_t first = 0; first < places.size(); first += keys_.size()) {
      const std::size_t count = std::min(keys_.size(), places.size() - first);
      std::copy_n(&places[first], count, places_.data());
      if (!inspection_.find_keys(std::span(places_).first(count), particles, keys_.data())) return false;
      outlet.record(std::span(keys_).first(count),
                    values.subspan(first * record_bytes_, count * record_bytes_));
    }
    return true;
  }

  // The worker could still change its desk, so only copies are inspected and used.
  bool deliver_particles(const Task& task, const Desk& desk, Outlet& outlet, std::span<Visited> visited) {
    return for_each_part(task, [&](std::size_t i, std::size_t number, ByteView given) {
      const std::span particles = room_in(particles_, given.size());
      const std::span destinations = room_in(destinations_, given.size() / particle_bytes_);
      std::copy_n(&desk.particles[number * particle_bytes_], particles.size(), particles.data());
      std::copy_n(&desk.destinations[number], destinations.size(), destinations.data());
      const std::optional<std::uint64_t> steps =
          inspection_.steps_of(task.visits[i], number, particles, destinations);
      if (!steps) return false;
      visited[i].steps += *steps;
      delivery_.send_on(particles, destinations, outlet);
      return true;
    });
  }

  bool take_sums(const Task& task, ByteView bytes) {
    for (std::size_t at = 0; at + sizeof(sums::Entry) <= bytes.size(); at += sizeof(sums::Entry))
      records_.sums.push_back(load<sums::Entry>(&bytes[at]));
    return bytes.empty() || inspection_.are_sums(task, records_.sums, bytes.size() / sizeof(sums::Entry));
  }

  Pool& pool_;
  const Stage& stage_;
  const std::size_t record_bytes_, desk_bytes_;
  Bytes particles_;
  std::vector<Destination> destinations_;
  Records records_;
  std::array<Records::Place, 512> places_;
  std::array<RecordKey, 512> keys_;
  LineUp line_up_;
  Inspection inspection_;
  Delivery delivery_;
  double seeding_s_ = 0;
};

class WorkerProgram final : public Program {
 public:
  WorkerProgram(job::SharedJob job, Manner manner) : pool_(std::move(job), manner) {}

  std::unique_ptr<Stepper> stepper() const override { return std::make_unique<WorkerStepper>(pool_); }
  void interrupt() const override { pool_.interrupt(); }
  void look_at_idle() const override { pool_.look_at_idle(); }
  std::string printed() const override { return pool_.printed(); }

 private:
  mutable Pool pool_;
};

}  // namespace

std::shared_ptr<const Program> make_program(job::SharedJob job, Manner manner) {
  return std::make_shared<WorkerProgram>(std::move(job), manner);
}

}  // namespace tidewright::physics::worker
