#include "traversal/traversal.hpp"

namespace tidewright::traversal {
namespace {

using job::ParticleHeader;

constexpr std::size_t letter_body_bytes = 64 * KiB;        // or one item, if that is larger
constexpr std::size_t released_room_bytes_kept = 8 * MiB;  // seeding takes far more than is needed again
constexpr int sighting_batch_delays = 12;
constexpr int release_batch_delays = 3;
constexpr double shedding_rounds = 5;  // of backlog
constexpr double parcel_ns = 500e3;    // of work, so that a crowd is placed a part at a time

// Calls visit(piece) with whole items, at most `items_max` and about a letter's worth at a time.
void in_pieces(ByteView items, std::size_t item_bytes, std::size_t items_max, auto&& visit) {
  const std::size_t piece_bytes =
      std::clamp<std::size_t>(letter_body_bytes / item_bytes, 1, items_max) * item_bytes;
  for (std::size_t at = 0; at < items.size(); at += piece_bytes)
    visit(items.subspan(at, std::min(piece_bytes, items.size() - at)));
}

}  // namespace

Traversal::Traversal(Surroundings around, std::shared_ptr<const Kit> kit, NodeId self)
    : around_(around),
      kit_(std::move(kit)),
      self_(self),
      ledger_(around.platform, around.keeper, kit_->id, *kit_->job, self, around.homes_are_large),
      placement_(kit_->bricks, *kit_->job, around.exchange),
      wind_(around.supply.open(kit_->id, kit_->job)),
      scheduler_(*kit_, *wind_, around.exchange) {}

Traversal::~Traversal() { kit_->program->interrupt(); }

void Traversal::set_view(std::shared_ptr<const membership::View> view) {
  const bool was_slow = view_ && is_slow();
  view_ = view;
  placement_.set_view(std::move(view), self_);
  if (!is_slow() || was_slow) return;
  // Everyone would wait for the last of these, since it holds the frontier back.
  Bytes room;
  for (const Work::Visit& waiting : scheduler_.take_all())
    place_anew(waiting.queue, waiting.particles.joined(room));
}

bool Traversal::is_slow() const { return view_->members[self_].standing == membership::Standing::slow; }

void Traversal::hear(const job::Pulse& pulse) {
  placement_.set_block_sizes(pulse.block_sizes);
  ledger_.hear(pulse, around_.exchange.delivery_time());
}

void Traversal::note_failure(NodeId node) {
  std::set<std::uint32_t> members;
  for (const std::uint32_t shard : ledger_.shards()) members.insert(kit_->job->member_of_shard(shard));
  for (const std::uint32_t member : members) {
    if (!placement_.relies_on(member, node)) continue;
    if (ledger_.has_short_legs(member, around_.exchange.delivery_time()))
      roll_back(member, view_->version);
    else
      ledger_.doubt(member);
  }
}

// The member's particles are dropped, and homes start all that they are owed again. So the crew goes back
// together, and loads the bricks behind it once. The news travels with particles, and so reaches every node
// that they do, whichever views it has seen and whatever its own homes chose.
void Traversal::roll_back(std::uint32_t member, std::uint64_t version) {
  if (version <= rolled_back_at_[member]) return;
  rolled_back_at_[member] = version;
  scheduler_.drop(member);
  ledger_.roll_back(member);
}

void Traversal::take_particles(ByteView letter) {
  if (letter.size() <= sizeof(ParticlesHead)) return;
  const auto head = load<ParticlesHead>(letter.data());
  const ByteView particles = letter.subspan(sizeof head);
  if (head.window >= kit_->windows.count() || head.member >= kit_->job->field.members ||
      head.brick >= kit_->bricks.count() || particles.size() % kit_->particle_bytes != 0)
    return;
  roll_back(head.member, head.rolled_back_at);
  const std::uint64_t rolled_back_at = rolled_back_at_[std::uint32_t{head.member}];
  if (head.rolled_back_at < rolled_back_at && head.sent_in < rolled_back_at) return;
  // Only what was sent in an older view is passed on, so nothing goes round in circles.
  if (is_slow() && head.sent_in < view_->version)
    return place_anew({head.window, head.member, head.brick}, particles);
  scheduler_.hear_visit_ns(head.brick, head.visit_ns);
  scheduler_.add({head.window, head.member, head.brick}, particles);
}

void Traversal::take_results(exchange::Topic topic, ByteView items) {
  topic == exchange::Topic::records ? ledger_.take_records(items) : ledger_.take_arrivals(items);
}

void Traversal::prepare(std::size_t home_memory_bytes) {
  if (failure_) return;
  ledger_.admit(home_memory_bytes);
  const platform::Instant now = around_.platform.clock.now();
  // Particles come home a few at a time, and would leave in as many tiny parcels.
  if (!ledger_.released().empty() && now >= next_release_) {
    next_release_ = now + release_batch_delays * around_.exchange.batch_delay();
    send_out_released();
  }
  scheduler_.set_nodes(view_->members.size());
  scheduler_.survey();

  // Senders cannot know what a brick will cost, or may have known too late.
  const double rounds =
      scheduler_.backlog_ns() / 1000 / around_.threads / placement_.round_us(scheduler_.typical_visit_ns());
  if (rounds < shedding_rounds || now < next_shedding_ || around_.exchange.crowded()) return;
  next_shedding_ = now + around_.exchange.batch_delay();
  const Work::Visit excess = scheduler_.take_excess();
  Bytes room;
  place_anew(excess.queue, excess.particles.joined(room));
  scheduler_.survey();
}

void Traversal::place_anew(QueueKey queue, ByteView particles) {
  Bins bins;
  for (; !particles.empty(); particles = particles.subspan(kit_->particle_bytes))
    bins.add(Departure::of(queue.window, queue.brick, particles).key(),
             particles.first(kit_->particle_bytes));
  for (Bins::Bin& bin : bins) dispatch(queue.member, bin, queue.brick);
}

// Those that set out from a crowd stay in this group for their leg. Every group has its share of homes,
// so the crowd is spread evenly, and cannot gather where its bricks' owners are.
void Traversal::mark_crowds(std::span<std::byte> particles) {
  const Kit& kit = *kit_;
  const auto member =
      static_cast<std::uint32_t>(load<ParticleHeader>(particles.data()).trajectory / kit.job->seeding.count);
  placement::Crowds* crowds = placement_.crowds_of(member);
  if (crowds == nullptr) return;
  const auto for_each = [&](auto&& visit) {
    for (std::size_t at = 0; at < particles.size(); at += kit.particle_bytes) {
      const auto header = load<ParticleHeader>(&particles[at]);
      if (header.trajectory / kit.job->seeding.count == member)
        visit(kit.bricks.containing(header.position), particles[at + offsetof(ParticleHeader, flags)]);
    }
  };
  for_each([&](field::BrickIndex brick, std::byte) { crowds->count(brick); });
  crowds->review();
  for_each([&](field::BrickIndex brick, std::byte& flags) {
    if (crowds->is_crowded(brick)) flags |= std::byte{ParticleHeader::stays_in_group};
  });
}

void Traversal::send_out_released() {
  const Kit& kit = *kit_;
  const std::uint64_t count = kit.job->seeding.count;
  Bytes& released = ledger_.released();
  while (!released.empty() && !around_.exchange.crowded()) {
    const std::size_t taken = std::min(released.size(), (MiB / kit.particle_bytes) * kit.particle_bytes);
    const std::span<std::byte> particles = std::span(released).last(taken);
    mark_crowds(particles);
    std::map<std::uint32_t, Bins> by_member;
    // Most are of the same member and window as the one before.
    Bins* bins = nullptr;
    Trajectory first_of_member = 0;
    std::uint32_t window = 0;
    for (std::size_t at = 0; at < taken; at += kit.particle_bytes) {
      const ByteView particle = particles.subspan(at, kit.particle_bytes);
      const auto header = load<ParticleHeader>(particle.data());
      if (bins == nullptr || header.trajectory - first_of_member >= count) {
        first_of_member = header.trajectory - header.trajectory % count;
        bins = &by_member[header.trajectory / count];
      }
      if (header.step < kit.windows.begin(window) || header.step >= kit.windows.end(window))
        window = kit.windows.containing(header.step);
      bins->add(Departure::of(window, kit.bricks.containing(header.position), particle).key(), particle);
    }
    released.resize(released.size() - taken);
    for (auto& [member, its_bins] : by_member)
      for (Bins::Bin& bin : its_bins) dispatch(member, bin, std::nullopt);
  }
  if (released.empty() && released.capacity() > released_room_bytes_kept) released = Bytes();
}

void Traversal::dispatch(std::uint32_t member, Bins::Bin& bin, std::optional<field::BrickIndex> from) {
  const auto to = Departure::of(bin.key);
  std::vector<ByteView> kept;
  bool all_kept = true;
  const double visit_ns = scheduler_.visit_ns(to.brick);
  const auto piece_max = static_cast<std::size_t>(std::max(parcel_ns / visit_ns, 4.0));
  in_pieces(bin.contents(), kit_->particle_bytes, piece_max, [&](ByteView piece) {
    const auto count = static_cast<std::uint32_t>(piece.size() / kit_->particle_bytes);
    const auto work_us = count * visit_ns / 1000;
    const double backlog_us = scheduler_.backlog_ns() / 1000 / around_.threads;
    const NodeId node =
        to.stays_home
            ? self_
            : placement_.choose({member, to.window, to.brick, count, work_us, from, to.stays_in_group},
                                {backlog_us, scheduler_.typical_visit_ns()});
    if (node == self_) {
      kept.push_back(piece);
      scheduler_.add_backlog(count * visit_ns);
      return;
    }
    all_kept = false;
    around_.exchange.add_work(node, static_cast<std::uint32_t>(std::min(work_us / around_.threads + 1, 1e8)));
    around_.exchange.send(
        node, from ? exchange::Topic::particles : exchange::Topic::releases,
        bytes_of(ParticlesHead{kit_->id, to.window, member, to.brick, scheduler_.measured_visit_ns(to.brick),
                               rolled_back_at_[member], view_->version}),
        piece);
    if (from) counts_.hops += count;
  });
  const QueueKey queue{to.window, member, to.brick};
  if (all_kept && bin.is_worth_taking()) return scheduler_.adopt(queue, bin.take());
  for (const ByteView piece : kept) scheduler_.add(queue, piece);
}

std::unique_ptr<Work> Traversal::next_work() {
  if (failure_ || ledger_.failure()) return nullptr;
  // Threads take turns at the event loop, so the more there are, the longer each should stay away.
  const double task_ns_min = 500e3 * std::min<int>(around_.threads, 4);
  // Messages wait during a visit, but a small part of a round is no loss. Long rounds can spare a larger
  // part.
  const double visit_ns_max =
      std::clamp(placement_.round_us(scheduler_.typical_visit_ns()) * 1000 / 8 - 2e6, 2e6, 9e6);
  auto sealing = ledger_.next_sealing();
  auto seeding = sealing ? std::nullopt : ledger_.next_seeding();
  auto visits =
      sealing || seeding ? std::vector<Work::Visit>() : scheduler_.take_visits(task_ns_min, visit_ns_max);
  if (!sealing && !seeding && visits.empty()) return nullptr;

  auto work = std::make_unique<Work>(kit_, wind_->provider());
  if (sealing) work->sealing.emplace(std::move(*sealing));
  work->seeding = std::move(seeding);
  if (!visits.empty()) work->rolled_back_at = rolled_back_at_[visits.front().queue.member];
  work->visits = std::move(visits);
  work->visit_time_max = around_.visit_time_max;
  if (idle_benches_.empty()) idle_benches_.push_back(std::make_unique<Workbench>(*kit_));
  work->bench = std::move(idle_benches_.back());
  idle_benches_.pop_back();
  return work;
}

void Traversal::count_effort(const Work& work, platform::Duration took) {
  double steps = 0, as_replica = 0;
  for (const Work::Visit& visit : work.visits) {
    steps += static_cast<double>(visit.steps);
    if (!placement_.owns(visit.queue.member, visit.queue.brick))
      as_replica += static_cast<double>(visit.steps);
  }
  effort_.working_s += platform::seconds(took);
  effort_.as_replica_s += platform::seconds(took) * as_replica / std::max(steps, 1.0);
}

void Traversal::finish(Work& work, platform::Duration took) {
  scheduler_.finish(work, took);
  count_effort(work, took);
  Workbench& bench = *idle_benches_.emplace_back(std::move(work.bench));
  if (work.error) {
    if (work.error->kind != Error::Kind::unavailable && !failure_) failure_ = work.error;
    return;
  }
  if (work.sealing) return ledger_.take_sealed(std::move(*work.sealing));
  if (work.seeding) return ledger_.take_seeded(work.seeding->shard, std::move(work.seeded));

  const std::uint32_t member = work.visits.front().queue.member;
  for (const Work::Visit& visit : work.visits) counts_.steps += visit.steps;
  if (work.rolled_back_at < rolled_back_at_[member]) return;
  furthest_window_ = std::max(furthest_window_, work.visits.back().queue.window);
  sightings_[member] = {work.visits.front().queue.window, around_.platform.clock.now()};
  for (Bins::Bin& bin : bench.departures) dispatch(member, bin, work.visits.front().queue.brick);
  for (Work::Visit& visit : work.visits)
    for (Bytes& buffer : std::move(visit.particles).buffers()) bench.departures.recycle(std::move(buffer));
  for (const Bins::Bin& bin : bench.records.bins())
    send_home(bin.key, exchange::Topic::records, bin.contents());
  for (const Bins::Bin& bin : bench.arrivals) send_home(bin.key, exchange::Topic::arrivals, bin.contents());
}

void Traversal::send_home(NodeId home, exchange::Topic topic, ByteView items) {
  if (home == self_) return take_results(topic, items);
  around_.exchange.send(home, topic, bytes_of(kit_->id), items);
}

std::uint32_t Traversal::field_loads_percent() const {
  const field::Description& field = kit_->job->field;
  const double share_bytes = placement_.share() * static_cast<double>(field.snapshot_bytes()) *
                             field.members * (furthest_window_ + 2);
  return static_cast<std::uint32_t>(
      std::min(100 * static_cast<double>(wind_->counts().bytes_loaded) / share_bytes, 1e4));
}

job::Activity Traversal::activity() const {
  job::Activity activity{.job = kit_->id, .counts = counts_, .effort = effort_, .shards = ledger_.shards()};
  activity.counts.steps -= std::min(counts_.steps, ledger_.audit_steps());
  activity.counts.field_bytes_loaded = wind_->counts().bytes_loaded;
  activity.counts.source_bytes_read = wind_->counts().source_bytes_read;
  activity.trouble = failure_ ? failure_ : ledger_.failure() ? ledger_.failure() : wind_->trouble();

  auto oldest = scheduler_.oldest_windows();
  const auto recently = around_.platform.clock.now() - sighting_batch_delays * around_.exchange.batch_delay();
  for (const auto& [member, sighting] : sightings_)
    if (sighting.at > recently) oldest.try_emplace(member, sighting.window);
  for (const auto& [member, window] : oldest) activity.frontier[member] = kit_->windows.begin(window);
  return activity;
}

}  // namespace tidewright::traversal
