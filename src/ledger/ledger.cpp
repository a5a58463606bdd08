#include "ledger/ledger.hpp"

#include "job/plan.hpp"

namespace tidewright::ledger {
namespace {

constexpr std::uint32_t audited_shards = 4;
constexpr std::size_t unstored_legs_max = 4;  // of a shard
constexpr std::uint32_t open_legs_max = 24;
constexpr std::chrono::seconds wary_for{30};  // after a roll call
constexpr std::size_t held_bytes_unfelt = 4 * MiB;
constexpr std::size_t posting_bytes = MiB;  // about half a millisecond's work
// Of results that wait for tasks. Beyond the wanted amount none waits for company.
constexpr std::size_t waiting_bytes_min = MiB, waiting_share = 32;
constexpr std::size_t swamped_at = 4;  // times that
constexpr std::size_t dropped_bytes_min = 48 * MiB;
// A smaller letter is copied, since to keep it is to keep its whole frame.
constexpr std::size_t kept_bytes_min = 4 * KiB;
// A busy node with many threads asks for a task far more often than a shard becomes due.
constexpr std::chrono::milliseconds between_vain_looks{4};

}  // namespace

Ledger::Ledger(platform::Platform platform, store::Keeper& keeper, JobId id, const job::Job& job, NodeId self)
    : platform_(platform), keeper_(keeper), id_(id), job_(job), self_(self), open_legs_(job::open_legs_min) {}

void Ledger::trace(TraceOrder order) {
  const std::uint32_t number = order.shard;
  if (number >= job_.particle_shards() || order.first_leg >= order.end_leg || order.end_leg > job_.legs())
    return;
  if (order.seeds.size() != (job_.seeding.listed ? job_.trajectories_of(number).size() : 0)) return;
  const auto here = shards_.find(number);
  if (here == shards_.end()) {
    waiting_.push_back(number);
  } else if (here->second.has_passed(order.first_leg)) {
    platform_.log.info("job {:016x}: shard {} goes back to leg {}, which was lost", id_, number,
                       order.first_leg);
    abandon(number);
    waiting_.push_front(number);
  }
  shards_.try_emplace(number, Shard{std::move(order)});
}

void Ledger::abandon(std::uint32_t shard) {
  const auto found = shards_.find(shard);
  if (found == shards_.end()) return;
  if (found->second.admitted) trajectories_ -= job_.trajectories_of(shard).size();
  unstored_bytes_ -= found->second.unstored_bytes;
  held_bytes_ -= found->second.held_bytes;
  mail_bytes_ -= found->second.mail.bytes;
  shards_.erase(found);
  postable_.erase(shard);
  std::erase(waiting_, shard);
  std::erase(unseeded_, shard);
}

void Ledger::admit(std::size_t memory_bytes) {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const std::uint32_t number = waiting_.front();
    const std::size_t with_it = trajectories_ + job_.trajectories_of(number).size();
    if (trajectories_ > 0 && job::open_legs_within(job_, memory_bytes / with_it) < job::open_legs_min) {
      if (!std::exchange(warned_of_room_, true))
        platform_.log.warn(
            "job {:016x}: {} shards must wait for room, and will load the field again; raise "
            "--particle-memory",
            id_, waiting_.size());
      break;
    }
    trajectories_ = with_it;
    Shard& shard = shards_.at(number);
    shard.admitted = std::make_shared<bool>();
    shard.oldest_leg = shard.order.first_leg;
    if (shard.order.first_leg == 0) {
      unseeded_.push_back(number);
      continue;
    }
    keeper_.fetch_checkpoint(
        {id_, number, shard.order.first_leg - 1}, shard.order.holders,
        [this, number, here = std::weak_ptr(shard.admitted)](Result<store::Checkpoint> got) {
          if (here.expired()) return;
          if (!got) {
            platform_.log.warn("giving up shard {}: {}", number, got.error().message);
            return abandon(number);
          }
          shards_.at(number).checkpoint = std::move(*got);
          unseeded_.push_back(number);
        });
  }
  open_legs_ = std::clamp<std::size_t>(
      job::open_legs_within(job_, memory_bytes / std::max<std::size_t>(trajectories_, 1)), job::open_legs_min,
      open_legs_max);
  memory_bytes_ = memory_bytes;
}

std::size_t Ledger::reserved_bytes() const { return trajectories_ * job::trajectory_bytes_min(job_); }

// A checkpoint holds only the particles that are alive. So a shard is seeded even when it is taken over.
std::optional<Ledger::Seeding> Ledger::next_seeding() {
  if (unseeded_.empty()) return std::nullopt;
  const std::uint32_t number = unseeded_.front();
  unseeded_.pop_front();
  Shard& shard = shards_.at(number);
  return Seeding{number, shard.admitted, std::move(shard.order.seeds), std::move(shard.seeded)};
}

void Ledger::put_back(Seeding seeding) {
  if (seeding.admitted.expired()) return;
  Shard& shard = shards_.at(seeding.shard);
  shard.order.seeds = std::move(seeding.rows);
  shard.seeded = std::move(seeding.particles);
  unseeded_.push_front(seeding.shard);
}

void Ledger::take_seeded(Seeding seeding) {
  if (seeding.admitted.expired()) return;
  Shard& shard = shards_.at(seeding.shard);
  shard.seeded = std::move(seeding.particles);
  shard.is_seeded = true;
  shard.tally = shard.checkpoint.tally;
  postable_.insert(seeding.shard);
}

std::size_t Ledger::waiting_bytes_wanted() const {
  return std::max(memory_bytes_ / waiting_share, waiting_bytes_min);
}

bool Ledger::is_swamped() const { return waiting_bytes() > swamped_at * waiting_bytes_wanted(); }

void Ledger::take(Bundle bundle) {
  if (!failure_) inbox_.add(std::move(bundle), platform_.clock.now());
}

void Ledger::receive(const BundleHead& head, ByteView items) {
  if (waiting_bytes() >= std::max(memory_bytes_ / 2, dropped_bytes_min)) return;
  if (items.size() >= kept_bytes_min) return take({head, platform_.network.keep(items)});
  take({head, Bytes(items.begin(), items.end())});
}

std::optional<Sorting> Ledger::next_sorting(bool is_idle) {
  return inbox_.next_sorting(is_idle || is_swamped() || inbox_.bytes() > waiting_bytes_wanted(),
                             platform_.clock.now());
}

void Ledger::take_sorted(Sorting sorting) {
  for (Sorting& batch : inbox_.take_sorted(std::move(sorting))) {
    for (auto& [number, mail] : batch.by_shard) {
      const auto found = shards_.find(number);
      if (found == shards_.end() || !found->second.is_seeded) continue;
      mail_bytes_ += mail.bytes;
      found->second.mail.add(std::move(mail));
      postable_.insert(number);
    }
  }
}

Posting::Part Ledger::lend(Shard& shard, bool with_survey, bool closes_roll) {
  const TraceOrder& order = shard.order;
  Posting::Part part{.shard = order.shard,
                     .admitted = shard.admitted,
                     .home = std::move(shard.home),
                     .mail = std::exchange(shard.mail, {}),
                     .survey = with_survey ? std::move(shard.survey) : nullptr,
                     .roll = shard.roll,
                     .closes_roll = closes_roll};
  shard.is_away = true;
  if (shard.has_begun) return part;
  part.make_home = [&job = job_, first = store::ChunkKey{id_, order.shard, order.first_leg},
                    end_leg = order.end_leg, self = self_, seeds = std::move(shard.seeded),
                    survivors = std::move(shard.checkpoint.particles)](platform::Instant now) mutable {
    auto home = std::make_unique<Home>(job, first, end_leg, self, std::move(seeds), survivors, now);
    if (job.physics.builtin.empty() && first.leg == 0 && first.shard < audited_shards) home->audit();
    return home;
  };
  return part;
}

std::optional<Posting> Ledger::next_posting(bool is_idle) {
  // Nodes learn late that the limit has fallen, so results from a little beyond it are taken too, while there
  // is room.
  const bool has_room = held_bytes_ < std::max(memory_bytes_ / 4 * 3, held_bytes_unfelt);
  Posting posting{.ahead_max = (has_room ? 2 : 1) * open_legs_, .now = platform_.clock.now()};
  const bool at_once = is_idle || waiting_bytes() > waiting_bytes_wanted();
  if (!at_once && posting.now < looked_in_vain_at_ + between_vain_looks) return std::nullopt;
  std::size_t bytes = 0;
  for (auto next = postable_.begin(); next != postable_.end() && bytes < posting_bytes;) {
    const auto here = next++;
    Shard& shard = shards_.at(*here);
    const bool chases = shard.survey && inbox_.batches_sorted() >= shard.survey_batch;
    const bool closes = shard.roll_batch && inbox_.batches_sorted() >= *shard.roll_batch;
    const bool has_mail_due =
        shard.mail.bytes >= (at_once ? 1 : posting_bytes) || shard.mail.is_overdue(posting.now);
    if (shard.is_away || (shard.has_begun && !chases && !closes && !has_mail_due)) continue;
    bytes +=
        shard.mail.bytes + shard.seeded.size() + (chases || closes ? job_.trajectories_of(*here).size() : 0);
    posting.parts.push_back(lend(shard, chases, closes));
    if (!shard.survey && (closes || !shard.roll_batch)) postable_.erase(here);
  }
  if (posting.parts.empty()) looked_in_vain_at_ = posting.now;
  return posting.parts.empty() ? std::nullopt : std::optional(std::move(posting));
}

void Ledger::look_at_home(Shard& shard) {
  shard.oldest_leg = shard.home->oldest_leg();
  held_bytes_ -= std::exchange(shard.held_bytes, shard.home->held_bytes());
  held_bytes_ += shard.held_bytes;
}

void Ledger::note_closable(const Shard& shard) {
  if (shard.home && shard.home->can_close()) closable_.emplace(shard.oldest_leg.value(), shard.order.shard);
}

void Ledger::take_posted(Posting& posting) {
  if (!posting.outcome && !failure_) failure_ = posting.outcome.error();
  if (posting.missed > 0)
    platform_.log.info("job {:016x}: {} particles did not answer the roll call, so they start again", id_,
                       posting.missed);
  if (posting.late > 0)
    platform_.log.info("job {:016x}: {} particles are late and no node has them, so they start again", id_,
                       posting.late);
  for (Posting::Part& part : posting.parts) {
    mail_bytes_ -= part.mail.bytes;
    if (part.admitted.expired()) continue;
    Shard& shard = shards_.at(part.shard);
    shard.home = std::move(part.home);
    shard.is_away = false;
    shard.has_begun = true;
    if (part.closes_roll && part.roll == shard.roll) shard.roll_batch.reset();
    // A survey that came meanwhile could not find those particles.
    if (part.has_released) shard.survey.reset();
    look_at_home(shard);
    note_closable(shard);
  }
}

std::optional<Ledger::Sealing> Ledger::next_sealing() {
  // A node's legs all end at about the same time. Beyond this, complete ones wait unsealed.
  const std::size_t bytes_max = store::unstored_bytes_max(memory_bytes_);
  while (!failure_ && !closable_.empty() && unstored_bytes_ + sealing_bytes_ < bytes_max) {
    const std::uint32_t number = closable_.extract(closable_.begin()).value().second;
    const auto found = shards_.find(number);
    if (found == shards_.end()) continue;
    Shard& shard = found->second;
    // Once a quarter of that is taken, each shard stores one chunk at a time.
    if (shard.unstored_bytes > 0 && unstored_bytes_ > bytes_max / 4) continue;
    if (!shard.home || !shard.home->can_close() || !shard.tally || shard.unstored_legs >= unstored_legs_max)
      continue;
    sealing_bytes_ += job_.trajectories_of(number).size() * job::leg_bytes(job_);
    ++shard.unstored_legs;
    auto closed = std::make_unique<Leg>(shard.home->close(platform_.clock.now()));
    look_at_home(shard);
    const std::uint32_t leg = closed->number();
    return Sealing{number, shard.admitted, leg, std::move(closed), std::exchange(shard.tally, {}).value()};
  }
  return std::nullopt;
}

void Ledger::take_sealed(Sealing sealing) {
  sealing_bytes_ -= job_.trajectories_of(sealing.shard).size() * job::leg_bytes(job_);
  if (!sealing.chunk && !failure_) failure_ = sealing.chunk.error();
  if (failure_ || sealing.admitted.expired()) return;
  const std::uint32_t number = sealing.shard, leg = sealing.leg;
  shards_.at(number).tally = sealing.tally;
  note_closable(shards_.at(number));
  const std::size_t bytes = (*sealing.chunk)->size();
  shards_.at(number).unstored_bytes += bytes;
  unstored_bytes_ += bytes;
  keeper_.keep({id_, number, leg}, std::move(*sealing.chunk),
               [this, number, leg, bytes, here = sealing.admitted] {
                 if (here.expired()) return;
                 Shard& shard = shards_.at(number);
                 shard.stored_legs.insert(leg);
                 shard.unstored_bytes -= bytes;
                 unstored_bytes_ -= bytes;
                 note_closable(shard);
                 if (--shard.unstored_legs == 0 && !shard.oldest_leg) abandon(number);
               });
}

void Ledger::chase(Survey survey, bool holds_released) {
  if (holds_released || failure_ || shards_.empty()) return;
  survey.heard_at = platform_.clock.now();
  const auto shared = std::make_shared<const Survey>(std::move(survey));
  const std::uint64_t batch = inbox_.flush();
  for (auto& [number, shard] : shards_) {
    if (!shard.has_begun || shard.survey) continue;
    shard.survey = shared;
    shard.survey_batch = batch;
    postable_.insert(number);
  }
}

void Ledger::begin_roll(std::uint32_t number, const std::function<bool(std::uint32_t)>& is_called) {
  wary_until_ = platform_.clock.now() + wary_for;
  for (auto& [index, shard] : shards_) {
    shard.roll = (shard.has_begun || shard.is_away) && is_called(job_.member_of_shard(index)) ? number : 0;
    shard.roll_batch.reset();
  }
}

void Ledger::close_roll() {
  const std::uint64_t batch = inbox_.flush();
  for (auto& [number, shard] : shards_) {
    if (shard.roll == 0 || failure_) continue;
    shard.roll_batch = batch;
    postable_.insert(number);
  }
}

bool Ledger::is_closing_roll() const {
  return std::ranges::any_of(shards_, [](const auto& entry) { return entry.second.roll_batch.has_value(); });
}

bool Ledger::has_particles_out(std::uint32_t shard) const {
  const auto found = shards_.find(shard);
  return found != shards_.end() && (found->second.has_begun || found->second.is_away) &&
         found->second.oldest_leg;
}

std::vector<std::uint32_t> Ledger::shards() const {
  std::vector<std::uint32_t> numbers;
  for (const auto& [number, shard] : shards_) numbers.push_back(number);
  return numbers;
}

// Losses hold the oldest legs open. If the other particles ran on meanwhile, each home that is lost would
// take ever more legs with it. So after a loss as few are open as a home of sums allows.
job::LegLimits Ledger::leg_limits() const {
  const std::uint32_t legs = platform_.clock.now() < wary_until_
                                 ? std::min(open_legs_, std::max(job_.plan.sum_legs, job::open_legs_min + 1))
                                 : open_legs_;
  job::LegLimits limits;
  for (const auto& [number, shard] : shards_) {
    if (shard.oldest_leg) job::lower(limits, job_.member_of_shard(number), *shard.oldest_leg + legs);
  }
  return limits;
}

bool Ledger::has_rows_enough() const {
  std::size_t rows = 0;
  for (const auto& [number, shard] : shards_) rows += shard.order.seeds.size();
  return rows * job::seed_row_bytes(job_) > 2 * job::shard_rows_bytes_max;
}

bool Ledger::is_starting() const {
  return (!waiting_.empty() && trajectories_ == 0) || std::ranges::any_of(shards_, [](const auto& entry) {
           return entry.second.admitted && !entry.second.has_begun;
         });
}

}  // namespace tidewright::ledger
