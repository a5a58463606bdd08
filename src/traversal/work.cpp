#include "traversal/work.hpp"

#include "base/at_work.hpp"
#include "base/item_size.hpp"

namespace tidewright::traversal {

using job::ParticleHeader;
using ledger::ResultKind;

Task::Effort Work::run() {
  const AtWork at_work(kit->id);
  Effort effort{.visits = visits.size()};
  if (gathering) gathering->run(*kit->job);
  if (sorting) sorting->run();
  if (posting) {
    posting->run();
    released = sort_released(*kit, std::exchange(posting->released, {}));
  }
  if (sealing) sealing->run();
  if (seeding) effort.particles = seed();
  if (const Result<> done = errand ? errand->run(*bench->stepper, bricks) : Result<>(); !done)
    error = done.error();
  if (visits.empty()) return effort;

  const std::uint32_t member = visits.front().queue.member;
  first_of_member_ = member * kit->job->seeding.count;
  bench->departures.clear();
  bench->results.clear();
  std::vector<physics::Visit> planned;
  std::size_t bytes = 0;
  for (const Visit& visit : visits) bytes += visit.particles.bytes();
  bench->joined.clear();
  bench->joined.reserve(std::bit_ceil(bytes));
  for (const Visit& visit : visits) {
    planned.push_back({visit.queue.window, visit.queue.brick, visit.particles.joined_after(bench->joined),
                       visit.may_linger});
    audit_steps -= steps_of_audits(planned.back().particles);
    effort.particles += visit.particles.bytes() / kit->particle_bytes;
  }
  if (!kit->job->grids.empty())
    counting.emplace(*kit, member, kit->leg_of_window(visits.front().queue.window));
  const Result<> advanced =
      counting ? counting->run(planned, std::bind_front(&Work::advance, this)) : advance(planned);
  if (advanced) {
    address_results();
    bundle_results();
    bench->departures.detach();
    for (Visit& visit : visits)
      for (Bytes& buffer : visit.particles.spend()) bench->departures.recycle(std::move(buffer));
  } else {
    error = advanced.error();
  }
  for (const Visit& visit : visits) effort.steps += visit.outcome.steps;
  effort.field_bytes_generated = bricks.bytes_generated();
  return effort;
}

// Those that will cross a link are packed.
void Work::bundle_results() {
  for (const Bins::Bin& bin : bench->results) {
    if (bin.used == 0) continue;
    const Bundle bundle = Bundle::of(bin.key);
    ledger::BundleHead head = head_of(bin);
    std::optional<ByteView> packed;
    if (bundle.home != self && bin.used <= std::numeric_limits<decltype(head.unpacked_bytes)>::max())
      packed = bench->packer.pack(bin.contents(), ledger::item_bytes(*kit->job, bundle.kind));
    if (packed) head.unpacked_bytes = static_cast<std::uint16_t>(bin.used);
    const ByteView items = packed.value_or(bin.contents());
    auto copy = std::make_shared_for_overwrite<std::byte[]>(items.size());
    const ByteView copied(copy.get(), std::copy_n(items.data(), items.size(), copy.get()));
    bundles.emplace_back(bundle.home, ledger::Bundle(head, SharedView(std::move(copy), copied)));
  }
}

// A few letters cost the loop less than another task would. Particles that return must not wait.
void Work::address_results() {
  constexpr std::size_t few_letters = 8;
  const auto is_gathered = [this](const Bins::Bin& bin) {
    const Bundle bundle = Bundle::of(bin.key);
    return bin.used <= ledger::gathered_bytes_max && bundle.home != self &&
           bundle.kind != ResultKind::returned;
  };
  std::size_t count = 0, bytes = 0;
  for (const Bins::Bin& bin : bench->results) {
    if (!is_gathered(bin)) continue;
    ++count;
    bytes += ledger::addressed_bytes(bin.contents());
  }
  if (count <= few_letters) return;
  addressed.reserve(bytes);
  for (Bins::Bin& bin : bench->results) {
    if (!is_gathered(bin)) continue;
    const Bundle bundle = Bundle::of(bin.key);
    ledger::add_addressed(addressed, bundle.home, head_of(bin), bin.contents(),
                          ledger::item_bytes(*kit->job, bundle.kind));
    bin.used = 0;
  }
}

ledger::BundleHead Work::head_of(const Bins::Bin& results) const {
  const QueueKey from = visits.front().queue;
  const Bundle bundle = Bundle::of(results.key);
  return {from.member, kit->leg_of_window(from.window), bundle.step, bundle.kind};
}

// Returns how many it seeded.
std::uint64_t Work::seed() {
  const job::TrajectoryRange all = kit->job->trajectories_of(seeding->shard);
  Bytes& particles = seeding->particles;
  particles.resize(all.size() * kit->particle_bytes);
  const std::uint64_t before = physics::count_unseeded(particles, kit->particle_bytes);
  const Result<> done = bench->stepper->seed_some(all, seeding->rows, bricks, particles, seeding_turn);
  if (!done) error = done.error();
  seeds_left = physics::count_unseeded(particles, kit->particle_bytes);
  return before - seeds_left;
}

// Of `planned`, those that have particles.
Result<> Work::advance(std::span<const physics::Visit> planned) {
  std::vector<physics::Visit> made;
  std::ranges::copy_if(planned, std::back_inserter(made),
                       [](const physics::Visit& visit) { return !visit.particles.empty(); });
  const auto visited =
      bench->stepper->advance({visits.front().queue.member, made, visit_time_max}, bricks, *this);
  TW_TRY(visited);
  for (std::size_t i = 0, next = 0; i < visits.size(); ++i) {
    if (planned[i].particles.empty()) continue;
    visits[i].outcome.steps += (*visited)[next].steps;
    visits[i].outcome.worker_ns += (*visited)[next].worker_ns;
    visits[i].outcome.strayed |= (*visited)[next++].strayed;
  }
  return {};
}

// The sum of their clocks. What a task adds to it is what they took.
std::uint64_t Work::steps_of_audits(ByteView particles) const {
  if (!visits.front().queue.stays_home) return 0;
  std::uint64_t steps = 0;
  for (; !particles.empty(); particles = particles.subspan(kit->particle_bytes)) {
    const auto header = load<ParticleHeader>(particles.data());
    steps += (header.flags & ParticleHeader::audit) != 0 ? header.step : 0;
  }
  return steps;
}

void Work::add(std::span<const sums::Entry> entries) { counting.value().add(entries); }

[[gnu::always_inline]] inline std::byte* Work::add_result(Bundle bundle, Trajectory trajectory,
                                                          std::size_t rest_bytes) {
  const auto id = static_cast<ledger::ParticleId>(trajectory - first_of_member_);
  std::byte* item = bench->results.extend(bundle.key(), sizeof id + rest_bytes);
  std::memcpy(item, &id, sizeof id);
  return item + sizeof id;
}

void Work::record(std::span<const physics::RecordKey> keys, ByteView values) {
  if (is_recounting()) return;
  with_item_size(kit->job->record_bytes(), [&](auto size) {
    const Step every = kit->job->timeline.record_every;
    const std::byte* record = values.data();
    Step multiple = 0;  // most are at the same step
    for (const physics::RecordKey& key : keys) {
      if (key.step == multiple || key.step % every == 0) {
        multiple = key.step;
        copy_item(record, size, add_result({key.home, ResultKind::record, key.step}, key.trajectory, size));
      } else {
        std::byte* rest = add_result({key.home, ResultKind::odd_record}, key.trajectory, sizeof(Step) + size);
        std::memcpy(rest, &key.step, sizeof(Step));
        copy_item(record, size, rest + sizeof(Step));
      }
      record += size;
    }
  });
}

void Work::depart(std::uint32_t window, field::BrickIndex brick, ByteView particles) {
  if (counting) particles = counting->depart(particles);
  audit_steps += steps_of_audits(particles);
  bench->departures.add_all(Departure{window, brick}.key(), particles, kit->particle_bytes);
}

void Work::arrive(ByteView particles) {
  if (is_recounting()) return;
  audit_steps += steps_of_audits(particles);
  const std::size_t size = kit->particle_bytes, checkpoint_bytes = ledger::checkpoint_bytes(*kit->job);
  const std::uint32_t leg = kit->leg_of_window(visits.front().queue.window);
  const std::uint32_t next_window = kit->windows.containing(kit->job->leg_end(leg));
  for (; !particles.empty(); particles = particles.subspan(size)) {
    const auto header = load<ParticleHeader>(particles.data());
    const bool audited = (header.flags & ParticleHeader::audit) != 0;
    if (header.ending != job::Ending::not_yet) {
      std::byte* rest = add_result({header.home, ResultKind::ending}, header.trajectory,
                                   sizeof(Step) + sizeof(job::Ending));
      std::memcpy(rest, &header.step, sizeof(Step));
      std::memcpy(rest + sizeof(Step), &header.ending, sizeof(job::Ending));
      continue;
    }
    // Whichever node takes over from a lost home releases the particle anew.
    if (!view->alive(header.home)) continue;
    const bool returns =
        !audited && ((header.flags & ParticleHeader::returns) != 0 || ledger::all_return_after(leg));
    std::byte* rest = add_result({header.home, returns ? ResultKind::returned : ResultKind::checkpoint},
                                 header.trajectory, checkpoint_bytes);
    std::memcpy(rest, &header.position, sizeof header.position);
    copy_small(particles.first(size).subspan(sizeof header), rest + sizeof header.position);
    if (returns || audited) continue;
    bench->departures.add(Departure{next_window, kit->bricks.containing(header.position)}.key(),
                          particles.first(size));
  }
}

}  // namespace tidewright::traversal
