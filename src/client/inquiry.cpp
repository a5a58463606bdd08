// The part of Reader that has the holders answer a question. A batch's legs are asked for in order, a run of
// them at a time, and each query brings what the last one carried over. So the nodes keep nothing, and any
// holder can go on where another has failed.
#include "client/inquiry.hpp"

#include "client/reader.hpp"
#include "store/query/answerer.hpp"
#include "store/query/excerpt.hpp"

namespace tidewright::client {
namespace {

constexpr std::size_t leg_bytes_wanted = 2 * MiB, answer_bytes_wanted = 2 * MiB;
constexpr std::size_t batches_at_once = 256;
constexpr std::uint32_t skipped_slices_max = 4;  // reading so few costs less than another query

}  // namespace

Inquiry::Inquiry(const job::Job& job, const job::Trajectories& chosen, const store::query::Question& asked)
    : trajectories(chosen), question(wire::encode(asked)), wanted(job.legs()) {
  // A record at the first step of a leg is in that leg if it is a release, and otherwise in the one before.
  for (const auto [first, last] : asked.periods)
    std::fill(wanted.begin() + job.leg_of(std::max<Step>(first, 1) - 1),
              wanted.begin() + job.leg_of(last) + 1, 1);
}

Result<> assemble(const Inquiry& inquiry, const Answers& answers, std::size_t kept_bytes,
                  std::vector<job::Track>& tracks) {
  tracks.resize(answers.places.size());
  auto track = tracks.begin();
  const job::Trajectories trajectories = inquiry.trajectories.at_places(answers.places);
  for (const job::TrajectoryRange range : trajectories.ranges()) {
    for (Trajectory trajectory = range.first; trajectory < range.end; ++trajectory, ++track) {
      track->trajectory = trajectory;
      track->ending = job::Ending::not_yet;
      track->steps.clear();
      track->values.clear();
    }
  }
  for (const Bytes& part : answers.parts)
    if (!store::query::read_excerpt(part, kept_bytes, tracks))
      return failure("a node's answer does not fit its job");
  // The holders tell of every other ending.
  for (job::Track& each : tracks)
    if (answers.is_whole && each.ending == job::Ending::not_yet) each.ending = job::Ending::reached_end;
  return {};
}

Reader::Reader(platform::Clock& clock, platform::Network& network, JobId id, const job::Job& job,
               const Inquiry& inquiry, Extent extent, const store::Outcomes* confirmed)
    : Reader(clock, network, id, job, job::TrajectoryRange{}, extent, confirmed) {
  inquiry_ = &inquiry;
  range_ = {0, inquiry.trajectories.size()};
  const auto fitting = [](std::size_t room, std::size_t each, std::size_t most) {
    return std::clamp<std::size_t>(room / std::max<std::size_t>(each, 1), 1, most);
  };
  const std::size_t records =
      std::min(job.plan.leg_steps, job.timeline.steps) / job.timeline.record_every + 1;
  batch_slices_ =
      fitting(leg_bytes_wanted, format_.trajectories * (records * job.record_bytes() + sizeof(field::Vec)),
              store::Query::trajectories_max / format_.trajectories);
  batch_trajectories_ = fitting(store::Query::carried_bytes_max, inquiry.carried_bytes,
                                std::size_t{batch_slices_} * format_.trajectories);
  if (inquiry.answer_bytes_max > answer_bytes_wanted)
    batch_trajectories_ = fitting(answer_bytes_wanted, inquiry.answer_bytes, batch_trajectories_);
  if (batch_trajectories_ > format_.trajectories)
    batch_trajectories_ -= batch_trajectories_ % format_.trajectories;
  const std::size_t batch_bytes =
      std::min(batch_trajectories_ * inquiry.answer_bytes, inquiry.answer_bytes_max) +
      batch_trajectories_ * inquiry.carried_bytes + job.legs() * sizeof(Leg);
  batches_max_ = fitting(window_bytes_max, batch_bytes, batches_at_once);
}

void Reader::open_query(Batch batch) {
  const job::TrajectoryRange shard = job_.trajectories_of(batch.shard);
  const auto first_of = [&](std::uint64_t slice) {
    return std::min(shard.first + slice * format_.trajectories, shard.end);
  };
  batch.first_slice = batch.end_slice =
      (inquiry_->trajectories.run_at(next_).first - shard.first) / format_.trajectories;
  const Trajectory first = first_of(batch.first_slice), limit = first_of(batch.first_slice + batch_slices_);
  batch.places = {next_, std::min(next_ + batch_trajectories_, range_.end)};
  while (next_ < batch.places.end) {
    job::TrajectoryRange run = inquiry_->trajectories.run_at(next_);
    if (run.first >= std::min(limit, first_of(batch.end_slice + skipped_slices_max + 1))) break;
    run.end = std::min({run.end, limit, run.first + (batch.places.end - next_)});
    batch.end_slice = (run.end - 1 - shard.first) / format_.trajectories + 1;
    batch.chosen.resize(divide_up(first_of(batch.end_slice) - first, 8U));
    for (std::uint64_t row = run.first - first; row < run.end - first; ++row)
      batch.chosen[row / 8] |= 1 << row % 8;
    next_ += run.size();
  }
  batch.places.end = next_;
  batch.range = {first, first_of(batch.end_slice)};
  batch.want(0, inquiry_->wanted.size());
  if (confirmed_ != nullptr && !confirmed_->empty()) batch.outcome = (*confirmed_)[batch.shard];
  batches_.push_back(std::move(batch));
}

// Asks on behalf of each batch that no responsive holder is working for, as far as the holders have room.
void Reader::advance_queries() {
  std::vector<bool> awaited(batches_.size());
  for (auto& [node, holder] : holders_) holder.queries = 0;
  for (const auto& [id, call] : calls_) {
    if (call.ticks >= patiently(repeat_ticks)) continue;
    Holder& holder = holders_.at(call.node);
    ++holder.queries;
    if (holder.silent_ticks < patiently(suspect_ticks)) awaited[call.batch - batches_.front().number] = true;
  }
  for (std::size_t nth = 0; nth < batches_.size(); ++nth) {
    Batch& batch = batches_[nth];
    if (awaited[nth] || batch.error || batch.answered == batch.legs.size()) continue;
    if (const Copy* copy = choose(batch, batch.answered))
      ask(batch, *copy);
    else if (hopeless(batch, batch.answered))
      do_without(batch, batch.answered);
  }
}

void Reader::ask(const Batch& batch, const Copy& copy) {
  Call call{batch.number, copy.node, batch.answered, batch.answered, ticks_};
  const std::size_t end_leg =
      std::min<std::size_t>({copy.end_leg, batch.legs.size(), batch.answered + store::Query::legs_max});
  while (call.end_leg < end_leg && std::ranges::count(batch.legs[call.end_leg].denied_by, copy.node) == 0)
    ++call.end_leg;
  const store::Query query{
      .id = next_id_++,
      .job = id_,
      .shard = batch.shard,
      .first_leg = call.first_leg,
      .wanted = {inquiry_->wanted.begin() + call.first_leg, inquiry_->wanted.begin() + call.end_leg},
      .with_endings = inquiry_->with_endings,
      .first_slice = batch.first_slice,
      .end_slice = batch.end_slice,
      .first = batch.range.first,
      .trajectories = static_cast<std::uint32_t>(batch.range.size()),
      .chosen = batch.chosen,
      .question = inquiry_->question,
      .carried = batch.carried};
  call.checksum = query.checksum();
  calls_[query.id] = call;
  Holder& holder = holders_.at(copy.node);
  ++holder.queries;
  if (!store::send(network_, holder.peer, query)) on_broken(holder.peer);
}

void Reader::accept(Batch& batch, const Call& call, store::Found found) {
  if (call.first_leg != batch.answered || call.end_leg > batch.legs.size() || !found.answers(call.checksum))
    return;
  store::Finding& finding = found.finding;
  if (finding.error) return void(batch.error = std::move(finding.error));
  if (finding.legs.empty() || finding.legs.size() > call.end_leg - call.first_leg)
    return batch.legs[call.first_leg].denied_by.push_back(call.node);
  // What the others were given to go on from is out of date.
  std::erase_if(calls_, [&](const auto& other) { return other.second.batch == batch.number; });
  // A prefix ends where the legs of two runs meet.
  if (batch.answered == 0 ||
      (batch.joined == batch.answered &&
       store::follows(finding.legs[0].before, batch.legs[batch.answered - 1].slices->outcome)))
    batch.joined += finding.legs.size();
  for (const auto [before, outcome] : finding.legs) {
    Leg& leg = batch.legs[batch.answered++];
    leg.from = call.node;
    leg.slices = {.before = before, .outcome = outcome};
  }
  batch.legs[call.first_leg].slices->bytes = std::move(finding.answer);
  batch.carried = std::move(finding.carried);
  if (batch.answered > batch.furthest) ticks_since_progress_ = 0;
  batch.furthest = std::max(batch.furthest, batch.answered);
  if (extent_ == Extent::prefixes || batch.answered < batch.legs.size()) return;
  prove(batch);
  if (batch.proven == batch.legs.size()) return;
  // All that was carried through the leg that was refuted is wrong.
  for (Leg& leg : batch.legs) leg.slices.reset();
  batch.answered = batch.joined = batch.proven = 0;
  batch.carried.clear();
}

Result<Answers> Reader::take_answers() {
  Result<Batch> batch = take_batch();
  TW_TRY(batch);
  Answers answers{batch->places, batch->joined == job_.legs()};
  for (Leg& leg : std::span(batch->legs).first(batch->joined))
    if (!leg.slices->bytes.empty()) answers.parts.push_back(std::move(leg.slices->bytes));
  return answers;
}

std::uint32_t Reader::queries_at_once(const membership::Member& member) {
  return 3 * store::query::workers_of(member.threads);  // one at work, one being read, and one on its way
}

}  // namespace tidewright::client
