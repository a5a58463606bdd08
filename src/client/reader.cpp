#include "client/reader.hpp"

#include <fmt/format.h>

#include <numeric>
#include <set>

#include "base/wire.hpp"

namespace tidewright::client {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t batch_bytes_wanted = 2 * MiB;
constexpr std::size_t sifted_row_bytes = 32;  // beside its records
constexpr std::size_t pieces_at_once = 4;
constexpr std::uint32_t shards_located_at_once = 512;

// Patience is counted in ticks, so time spent in a slow sink is not held against the holders.
constexpr auto tick_interval = 50ms;
constexpr std::uint32_t reconnect_ticks = 4;        // before a holder whose connection broke is asked again
constexpr std::uint32_t only_copy_ticks = 10;       // of silence, before a leg is given up
constexpr std::uint32_t several_copies_ticks = 60;  // the same, when more likely we are the slow one
constexpr std::uint32_t arriving_patience = 16;     // times longer, for a holder whose bytes are arriving
constexpr std::uint32_t answer_ticks_max = 400;
constexpr std::uint32_t relocate_ticks = 5;
constexpr std::uint32_t no_progress_ticks_max = 1200;
constexpr auto locations_stale_after = 10s;  // copies move, also while a slow sink keeps the ticks still

bool covers(const auto& legs, std::uint32_t leg) { return legs.first_leg <= leg && leg < legs.end_leg; }

void add_sifted(ByteView sifted, std::span<job::Track> tracks) {
  if (sifted.empty()) return;
  const auto parts = wire::decode<std::vector<job::Track>>(sifted);
  TW_CHECK(parts.has_value());
  for (const job::Track& part : *parts) {
    job::Track& track = tracks[part.trajectory - tracks.front().trajectory];
    track.ending = part.ending;
    track.steps.insert(track.steps.end(), part.steps.begin(), part.steps.end());
    append(track.values, part.values);
  }
}

}  // namespace

void Reader::Batch::want(std::uint32_t first, std::uint32_t end) {
  first_leg = first;
  legs.resize(end);
  for (std::uint32_t leg = 0; leg < first; ++leg) legs[leg].slices.emplace();
}

std::uint32_t Reader::Batch::first_missing() const {
  return std::ranges::find_if(legs, [](const Leg& leg) { return !leg.slices; }) - legs.begin();
}

Reader::Reader(platform::Clock& clock, platform::Network& network, JobId id, const job::Job& job,
               job::TrajectoryRange range, Extent extent, const store::Outcomes* confirmed,
               std::uint32_t first_leg)
    : StoreChannel(clock, network),
      clock_(clock),
      id_(id),
      job_(job),
      range_(range),
      extent_(extent),
      confirmed_(confirmed),
      first_leg_(first_leg),
      format_(store::SliceFormat::of(job)),
      next_(range.first),
      alarm_(clock.alarm([this] { tick(); })) {
  TW_CHECK(range.first <= range.end && range.end <= job.trajectories());
  const std::size_t records = (job.timeline.steps - job.leg_begin(first_leg)) / job.timeline.record_every + 2;
  const std::size_t slice_bytes =
      format_.trajectories *
      (records * job.record_bytes() + (job.legs() - first_leg) * sizeof(job::ParticleHeader));
  batch_slices_ = std::max<std::size_t>(1, batch_bytes_wanted / slice_bytes);
  batches_max_ = std::clamp<std::size_t>(window_bytes_max / (batch_slices_ * slice_bytes), 1, 16);
  if (slice_bytes > window_bytes_max && format_.trajectories > 1) {
    const std::size_t track_bytes = 2 * records * (job.record_bytes() + sizeof(Step)) +
                                    std::min<std::size_t>(records, job.legs()) * sifted_row_bytes;
    sifted_trajectories_ = std::max<std::size_t>(window_bytes_max / track_bytes, 1);
  }
  alarm_->set(tick_interval);
}

Reader::Reader(platform::Clock& clock, platform::Network& network, JobId id, const job::Job& job,
               std::vector<Piece> pieces)
    : Reader(clock, network, id, job, {}, Extent::whole) {
  range_ = {0, pieces.size()};
  pieces_ = std::move(pieces);
  batches_max_ = pieces_at_once;
  sifted_trajectories_ = 0;
}

std::optional<Reader::Shards> Reader::wanted() const {
  if (finished()) return std::nullopt;
  const std::uint32_t first = batches_.empty() ? shard_at(next_) : batches_.front().shard;
  const bool run_out = next_ < range_.end && shard_at(next_) >= located_.end &&
                       shard_at(next_) < first + shards_located_at_once;
  if (!run_out && !(lost_ && ticks_since_located_ >= relocate_ticks)) return std::nullopt;
  return Shards{first, std::min(first + shards_located_at_once, shard_at(range_.end - 1) + 1)};
}

void Reader::locate(Shards shards, const control::Locations& locations) {
  located_ = shards;
  located_at_ = clock_.now();
  ticks_since_located_ = 0;
  lost_ = false;
  copies_ = locations.copies;
  std::erase_if(copies_, [&](const Copy& copy) { return !locations.nodes.contains(copy.node); });
  std::ranges::stable_sort(copies_, {}, &Copy::shard);
  for (const auto& [node, member] : locations.nodes) {
    Holder& holder = holders_[node];
    if (holder.address == member.address) continue;
    // A forgotten node's number passes to a newcomer, which owes no answer to the calls that went before.
    holder = {.address = member.address,
              .peer = network_.peer(member.address),
              .queries_max = queries_at_once(member)};
    std::erase_if(calls_, [number = node](const auto& call) { return call.second.node == number; });
  }

  for (Batch& batch : batches_)
    for (Leg& leg : batch.legs) leg.denied_by.clear();
  advance_all();
  open_batches();
}

bool Reader::ready() const {
  return !batches_.empty() && (batches_.front().complete() || batches_.front().error ||
                               ticks_since_progress_ > no_progress_ticks_max);
}

void Reader::settle_for_what_survives() {
  extent_ = Extent::surviving;
  ticks_since_progress_ = 0;
  advance_all();
}

void Reader::set_insistent(bool insists) {
  insists_ = insists;
  ticks_since_progress_ = 0;
}

Result<Reader::Batch> Reader::take_batch() {
  TW_CHECK(ready());
  Batch batch = std::move(batches_.front());
  if (batch.error) return tl::unexpected(*batch.error);
  if (!batch.complete()) return tl::unexpected(failure_of(batch));
  batches_.pop_front();
  std::erase_if(calls_, [&](const auto& call) { return call.second.batch == batch.number; });
  ticks_since_progress_ = 0;
  open_batches();
  return batch;
}

Result<std::vector<store::Slices::Leg>> Reader::take_piece() {
  Result<Batch> batch = take_batch();
  TW_TRY(batch);
  std::vector<store::Slices::Leg> legs;
  for (Leg& leg : std::span(batch->legs).subspan(batch->first_leg)) legs.push_back(std::move(*leg.slices));
  return legs;
}

Result<std::span<const job::Track>> Reader::take() {
  Result<Batch> taken = take_batch();
  TW_TRY(taken);
  Batch& batch = *taken;
  // A prefix ends where the legs of two runs meet.
  for (std::size_t leg = batch.first_leg + 1; leg < batch.legs.size(); ++leg)
    if (!store::follows(batch.legs[leg].slices->before, batch.legs[leg - 1].slices->outcome))
      batch.legs.resize(leg);
  tracks_.resize(batch.range.size());
  Trajectory trajectory = batch.range.first;
  for (job::Track& track : tracks_) {
    track.trajectory = trajectory++;
    track.ending = job::Ending::not_yet;
    track.steps.clear();
    track.values.clear();
  }
  // Slice by slice, so that the tracks being filled stay in the cache.
  std::vector<std::size_t> offsets(batch.legs.size());
  for (std::uint32_t i = 0; i < batch.end_slice - batch.first_slice; ++i) {
    const std::span<job::Track> rest = std::span(tracks_).subspan(std::size_t{i} * format_.trajectories);
    for (std::uint32_t leg = batch.first_leg; leg < batch.legs.size(); ++leg) {
      const store::Slices::Leg& slices = *batch.legs[leg].slices;
      if (batch.legs[leg].is_sifted) {
        add_sifted(slices.bytes, tracks_);
        continue;
      }
      if (sifted_trajectories_ > 0 ||
          !store::read_slice({id_, batch.shard, leg}, batch.first_slice + i,
                             ByteView(slices.bytes).subspan(offsets[leg], slices.sizes[i]), format_,
                             rest.first(std::min<std::size_t>(rest.size(), format_.trajectories)))) {
        return failure(fmt::format("leg {} of shard {} does not fit its job", leg, batch.shard));
      }
      offsets[leg] += slices.sizes[i];
    }
  }
  const Trajectory first = std::max(range_.first, batch.range.first),
                   end = std::min(range_.end, batch.range.end);
  return std::span<const job::Track>(tracks_).subspan(first - batch.range.first, end - first);
}

Error Reader::failure_of(const Batch& batch) const {
  const std::uint32_t leg = batch.first_missing();
  std::vector<std::string> silent;
  for (const Copy& copy : copies_of(batch.shard)) {
    if (covers(copy, leg) && std::ranges::count(batch.legs[leg].denied_by, copy.node) == 0)
      silent.push_back(holders_.at(copy.node).address);
  }
  const std::string why =
      silent.empty() && batch.refuted
          ? "those that can be reached are from a run that differed from the confirmed one; start the nodes "
            "that are away, or wait for the job to be repaired"
      : silent.empty()
          ? "none that can be reached has them; if the job is `repairing`, wait for it and read again"
          : fmt::format(
                "they are on {}, but cannot be had from here, nor through other nodes; "
                "mend the network, or read from another machine",
                fmt::join(silent, ", "));
  const std::string what = pieces_.empty()
                               ? fmt::format("trajectories {} to {}", batch.range.first, batch.range.end - 1)
                               : "the grid's sums";
  return {Error::Kind::unavailable,
          fmt::format("no node can serve {} from step {} on: {}", what, job_.leg_begin(leg), why)};
}

void Reader::open_batches() {
  // The window opens as batches are taken, so that patience learns of a slow link before much is asked twice.
  const std::size_t window = std::min<std::size_t>(
      batches_max_, std::max<std::size_t>(2, batches_max_ / 8) + batches_opened_ - batches_.size());
  while (next_ < range_.end && batches_.size() < window && shard_at(next_) < located_.end) {
    Batch batch{.number = batches_opened_++, .shard = shard_at(next_)};
    if (!pieces_.empty()) {
      open_piece(std::move(batch));
      continue;
    }
    if (inquiry_ != nullptr) {
      open_query(std::move(batch));
      continue;
    }
    const job::TrajectoryRange shard = job_.trajectories_of(batch.shard);
    const auto slice_of = [&](Trajectory trajectory) {
      return (trajectory - shard.first) / format_.trajectories;
    };
    const auto first_of = [&](std::uint64_t slice) {
      return std::min(shard.first + slice * format_.trajectories, shard.end);
    };
    batch.first_slice = slice_of(next_);
    batch.end_slice = std::min<std::uint64_t>(batch.first_slice + batch_slices_,
                                              slice_of(std::min(shard.end, range_.end) - 1) + 1);
    batch.range = {first_of(batch.first_slice), first_of(batch.end_slice)};
    if (sifted_trajectories_ > 0)
      batch.range = {next_, std::min({batch.range.end, range_.end, next_ + sifted_trajectories_})};
    batch.want(first_leg_, job_.legs());
    if (confirmed_ != nullptr && !confirmed_->empty()) batch.outcome = (*confirmed_)[batch.shard];
    next_ = std::min(batch.range.end, range_.end);
    advance(batches_.emplace_back(std::move(batch)));
  }
  if (inquiry_ != nullptr) advance_queries();
}

void Reader::open_piece(Batch batch) {
  const Piece& piece = pieces_[next_++];
  batch.first_slice = piece.slice.value_or(0);
  batch.end_slice = piece.slice ? *piece.slice + 1 : 0;
  batch.outcome = piece.outcome;
  batch.want(piece.first_leg, piece.end_leg);
  advance(batches_.emplace_back(std::move(batch)));
}

void Reader::advance_all() {
  if (inquiry_ != nullptr) return advance_queries();
  for (Batch& batch : batches_) advance(batch);
}

// No holder gives that leg. A prefix ends there, and a whole read looks for it afresh.
void Reader::do_without(Batch& batch, std::uint32_t leg) {
  const auto has_it = [&](const Copy& copy) { return covers(copy, leg); };
  const bool is_listed = std::ranges::any_of(copies_of(batch.shard), has_it);
  const bool may_have_moved = clock_.now() - located_at_ > locations_stale_after;
  if (extent_ == Extent::whole || (is_listed && (insists_ || may_have_moved))) return void(lost_ = true);
  if (is_listed) first_leg_given_up_ = std::min(first_leg_given_up_, leg);
  batch.outcome.reset();
  batch.proven = 0;
  batch.legs.resize(leg);
}

// Asks for each missing leg that no responsive holder is being asked for.
void Reader::advance(Batch& batch) {
  std::vector<bool> settled(batch.legs.size());
  for (std::size_t leg = 0; leg < settled.size(); ++leg) settled[leg] = batch.legs[leg].slices.has_value();
  for (const auto& [id, call] : calls_) {
    if (call.batch != batch.number || call.ticks >= patiently(repeat_ticks)) continue;
    if (holders_.at(call.node).silent_ticks >= patiently(suspect_ticks)) continue;
    for (std::size_t leg = call.first_leg; leg < std::min<std::size_t>(call.end_leg, settled.size()); ++leg)
      settled[leg] = true;
  }

  for (std::uint32_t leg = 0; leg < batch.legs.size(); ++leg) {
    if (settled[leg]) continue;
    const Copy* copy = choose(batch, leg);
    if (copy == nullptr) {
      if (hopeless(batch, leg)) do_without(batch, leg);
      continue;
    }
    const Holder& holder = holders_.at(copy->node);
    Call call{batch.number, copy->node, leg, leg, ticks_};
    while (call.end_leg < std::min<std::size_t>(copy->end_leg, batch.legs.size()) && !settled[call.end_leg]) {
      settled[call.end_leg++] = true;
    }
    calls_[next_id_] = call;
    const store::ReadSlices request{
        next_id_++, id_, batch.shard, call.first_leg, call.end_leg, batch.first_slice, batch.end_slice};
    if (!store::send(network_, holder.peer, request)) on_broken(holder.peer);
  }
}

// The copy that is most likely to answer, then the one that saves the most calls, then the least busy.
const Reader::Copy* Reader::choose(const Batch& batch, std::uint32_t leg) const {
  const std::span<const Copy> copies = copies_of(batch.shard);
  const Copy* best = nullptr;
  const auto merit = [&](const Copy& copy) {
    const Holder& holder = holders_.at(copy.node);
    return std::tuple(holder.silent_ticks < patiently(suspect_ticks), copy.end_leg, ~holder.queries);
  };
  for (std::size_t i = 0; i < copies.size(); ++i) {
    // Starting anywhere spreads batches, and clients, over the holders.
    const Copy& copy = copies[(i + next_id_) % copies.size()];
    const Holder& holder = holders_.at(copy.node);
    if (!covers(copy, leg) || holder.resting || holder.queries >= holder.queries_max) continue;
    if (std::ranges::count(batch.legs[leg].denied_by, copy.node) > 0) continue;
    const bool asked = std::ranges::any_of(calls_, [&](const auto& entry) {
      const Call& call = entry.second;
      return call.batch == batch.number && call.node == copy.node && covers(call, leg) &&
             call.ticks < patiently(repeat_ticks);
    });
    if (!asked && (best == nullptr || merit(copy) > merit(*best))) best = &copy;
  }
  return best;
}

bool Reader::hopeless(const Batch& batch, std::uint32_t leg) const {
  std::uint32_t copies = 0, least_silence = ~0u;
  for (const Copy& copy : copies_of(batch.shard)) {
    if (!covers(copy, leg) || std::ranges::count(batch.legs[leg].denied_by, copy.node) > 0) continue;
    ++copies;
    least_silence = std::min(least_silence, holders_.at(copy.node).silent_ticks);
  }
  return least_silence >=
         patiently(extent_ == Extent::surviving || (copies > 1 && extent_ == Extent::prefixes)
                       ? several_copies_ticks
                       : only_copy_ticks);
}

std::span<const Reader::Copy> Reader::copies_of(std::uint32_t shard) const {
  return std::ranges::equal_range(copies_, shard, {}, &Copy::shard);
}

void Reader::on_message(platform::Peer, store::Message message) {
  auto* slices = std::get_if<store::Slices>(&message);
  const auto* busy = std::get_if<store::Busy>(&message);
  auto* found = std::get_if<store::Found>(&message);
  if (busy == nullptr && (inquiry_ != nullptr ? found == nullptr : slices == nullptr)) return;
  const auto call = calls_.extract(slices != nullptr ? slices->id : found != nullptr ? found->id : busy->id);
  if (!call) return;
  Holder& holder = holders_.at(call.mapped().node);
  holder.silent_ticks = 0;
  holder.resting = busy != nullptr;
  const std::uint32_t took = std::min(ticks_ - call.mapped().made_in_tick, answer_ticks_max);
  if (busy == nullptr) answer_ticks_ = std::max(took, answer_ticks_ * 7 / 8);

  Batch& batch = batches_.at(call.mapped().batch - batches_.front().number);
  if (slices != nullptr) accept(batch, call.mapped(), std::move(*slices));
  if (found != nullptr) accept(batch, call.mapped(), std::move(*found));
  inquiry_ != nullptr ? advance_queries() : advance(batch);
}

void Reader::accept(Batch& batch, const Call& call, store::Slices slices) {
  std::vector<std::uint32_t> added;
  for (store::Slices::Leg& leg : slices.legs) {
    if (leg.leg >= batch.legs.size() || batch.legs[leg.leg].slices || !intact(batch, leg)) continue;
    Leg& place = batch.legs[added.emplace_back(leg.leg)];
    place.from = call.node;
    place.is_sifted = sifted_trajectories_ > 0 && sift(batch, leg);
    place.slices = std::move(leg);
  }
  if (extent_ != Extent::prefixes) prove(batch);
  if (std::ranges::any_of(added, [&](std::uint32_t leg) { return batch.legs[leg].slices.has_value(); }))
    ticks_since_progress_ = 0;
  const std::size_t answered =
      std::min<std::size_t>(std::clamp(slices.end_leg, call.first_leg + 1, call.end_leg), batch.legs.size());
  for (std::size_t leg = call.first_leg; leg < answered; ++leg) {
    if (!batch.legs[leg].slices) batch.legs[leg].denied_by.push_back(call.node);
  }
}

// Replaces the batch's one slice by what it adds to the batch's tracks. False if it does not fit the job.
bool Reader::sift(const Batch& batch, store::Slices::Leg& slice) const {
  const job::TrajectoryRange shard = job_.trajectories_of(batch.shard);
  Trajectory trajectory = shard.first + std::uint64_t{batch.first_slice} * format_.trajectories;
  std::vector<job::Track> parts(std::min<std::uint64_t>(format_.trajectories, shard.end - trajectory));
  for (job::Track& part : parts) part.trajectory = trajectory++;
  if (!store::read_slice({id_, batch.shard, slice.leg}, batch.first_slice, slice.bytes, format_, parts))
    return false;
  std::erase_if(parts, [&](const job::Track& part) {
    return part.trajectory - batch.range.first >= batch.range.size() ||
           (part.steps.empty() && part.ending == job::Ending::not_yet);
  });
  slice.sizes = decltype(slice.sizes)();
  slice.bytes = parts.empty() ? Bytes() : wire::encode(parts);
  slice.bytes.shrink_to_fit();
  return true;
}

// A leg that does not lead to those after it is from a run that differed, and is sought elsewhere.
void Reader::prove(Batch& batch) {
  for (; batch.first_leg + batch.proven < batch.legs.size(); ++batch.proven) {
    const std::size_t number = batch.legs.size() - batch.proven - 1;
    Leg& leg = batch.legs[number];
    if (!leg.slices) return;
    const std::uint64_t outcome = leg.slices->outcome;
    if (batch.proven > 0 ? store::follows(batch.legs[number + 1].slices->before, outcome)
                         : store::Outcomes::match(batch.outcome.value_or(outcome), outcome))
      continue;
    leg.slices.reset();
    leg.denied_by.push_back(leg.from);
    batch.refuted = true;
    return;
  }
}

bool Reader::intact(const Batch& batch, const store::Slices::Leg& slices) const {
  if (slices.sizes.size() != batch.end_slice - batch.first_slice) return false;
  if (std::accumulate(slices.sizes.begin(), slices.sizes.end(), std::uint64_t{0}) != slices.bytes.size())
    return false;
  std::size_t at = 0;
  for (std::uint32_t i = 0; i < slices.sizes.size(); at += slices.sizes[i++]) {
    const ByteView slice = ByteView(slices.bytes).subspan(at, slices.sizes[i]);
    if (!store::check_slice({id_, batch.shard, slices.leg}, batch.first_slice + i, slice)) return false;
  }
  return true;
}

// The next tick turns to the other holders.
void Reader::on_broken(platform::Peer peer) {
  for (auto& [id, call] : calls_) {
    Holder& holder = holders_.at(call.node);
    if (holder.peer != peer) continue;
    holder.silent_ticks = std::max(holder.silent_ticks, patiently(suspect_ticks));
    call.ticks = std::max(call.ticks, patiently(repeat_ticks) - reconnect_ticks);
  }
}

void Reader::tick() {
  ++ticks_;
  ++ticks_since_located_;
  ++ticks_since_progress_;
  std::set<NodeId> awaited;
  for (const auto& [id, call] : calls_) awaited.insert(call.node);
  for (const NodeId node : awaited) {
    Holder& holder = holders_.at(node);
    holder.silent_ticks = network_.heard_from(holder.peer) ? 0 : holder.silent_ticks + 1;
  }
  // While a holder's bytes arrive, asking again would only lengthen the queue. But a trickle is given up.
  for (auto& [id, call] : calls_) {
    if (holders_.at(call.node).silent_ticks > 0 || ticks_ % arriving_patience == 0) ++call.ticks;
  }
  for (auto& [node, holder] : holders_) holder.resting = false;
  advance_all();
  alarm_->set(tick_interval);
}

}  // namespace tidewright::client
