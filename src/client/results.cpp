#include "client/results.hpp"

#include <fmt/format.h>

#include "client/audit.hpp"
#include "client/reader.hpp"
#include "store/query/excerpt.hpp"
#include "sums/parts.hpp"

namespace tidewright::client {
namespace {

using namespace std::chrono_literals;
using control::HighWaterMark;

constexpr platform::Duration holders_awaited_for = 1min, located_again_after = 250ms;

// Readers give up by themselves.
void run_until(Connection& connection, const std::function<bool()>& done) {
  while (!connection.run_until(done, 1min)) {
  }
}

std::vector<HighWaterMark::Held> legs_held(std::vector<control::Locations::Copy> copies,
                                           HighWaterMark::Shards shards) {
  std::ranges::sort(copies, {}, &control::Locations::Copy::first_leg);
  std::vector<HighWaterMark::Held> held(shards.end - shards.first);
  std::vector<std::uint32_t> reached(held.size());
  for (const control::Locations::Copy& copy : copies) {
    const std::uint32_t nth = copy.shard - shards.first;
    if (nth >= held.size() || copy.end_leg <= reached[nth]) continue;
    if (copy.first_leg <= held[nth].prefix) held[nth].prefix = copy.end_leg;
    held[nth].legs += copy.end_leg - std::max(copy.first_leg, reached[nth]);
    reached[nth] = copy.end_leg;
  }
  return held;
}

}  // namespace

Result<Results> Results::open(Client& client, JobId id) {
  Result<Client::Snapshot> snapshot = client.snapshot(id);
  TW_TRY(snapshot);
  if (control::JobStatus& status = snapshot->status; !status.digest && !status.former_ids.empty()) {
    if (status.id != id) {
      return unavailable(fmt::format(
          "job {} was done, but is only partly restored, as job {}: wait for `restore`, or run it again",
          control::job_id_text(id), control::job_id_text(status.id)));
    }
    status.mark = HighWaterMark{.legs = snapshot->job.legs()};
  }
  return Results(client, std::move(*snapshot));
}

// What a reader gets of a job that was stopped passes for all of it, so nodes that may have more are awaited.
Result<control::Locations> Results::locate(std::uint32_t first_shard, std::uint32_t end_shard) const {
  Connection& connection = client_->connection();
  const std::optional<HighWaterMark>& mark = status_.mark;
  HighWaterMark::Shards shards{first_shard, end_shard};
  if (mark) shards = mark->comparable(job_->shards(), shards);
  for (const platform::Instant began = connection.clock().now();;) {
    Result<control::Locations> found = client_->locate(status_.id, shards.first, shards.end);
    if (!found || !mark) return found;
    if (!found->may_have_more &&
        mark->legs_missing(job_->shards(), shards.first, legs_held(found->copies, shards)) == 0)
      return found;
    if (!is_stopped() || found->checking.empty()) {
      *has_met_losses_ = true;
      return found;
    }
    if (connection.clock().now() - began > holders_awaited_for) {
      return unavailable(
          fmt::format("the node at {} may have more of job {}, but keeps restarting, is behind, or is still "
                      "checking its disk: try "
                      "again later, or stop it for two minutes to do without",
                      found->checking.begin()->second.address, control::job_id_text(status_.id)));
    }
    connection.run_until([] { return false; }, located_again_after);
  }
}

Result<Step> Results::keep_to_stored_legs(std::uint32_t first_member, std::uint32_t end_member) {
  const std::uint32_t each = job_->shards_per_member();
  std::uint32_t legs = job_->legs();
  for (const auto& [first, end] :
       {std::pair(first_member * each, end_member * each),
        std::pair(job_->sum_shard(first_member, 0), job_->sum_shard(end_member, 0))}) {
    const Result<control::Locations> found = locate(first, end);
    TW_TRY(found);
    for (const HighWaterMark::Held& held : legs_held(found->copies, {first, end}))
      legs = std::min(legs, held.prefix);
  }
  stored_legs_ = legs;
  return legs == 0 ? 0 : job_->leg_end(legs - 1);
}

job::TrackSource Results::source() const {
  return [results = *this](job::TrajectoryRange range, const job::TrackSink& sink) {
    return results.read(range, sink, false);
  };
}

job::TrackSource Results::selected(job::Selection selection, Terms terms) const {
  return [*this, selection = std::move(selection), terms](job::TrajectoryRange places,
                                                          const job::TrackSink& sink) {
    if (const std::optional<job::TrajectoryRange> range = selection.as_range(*job_); range && !stored_legs_)
      return read({range->first + places.first, range->first + places.end}, sink,
                  terms.survivors && complete());
    const job::Trajectories trajectories = selection.trajectories.at_places(places);
    const auto question = store::query::Question::about(*job_, selection);
    Inquiry inquiry(*job_, trajectories, question);
    inquiry.wanted.resize(stored_legs_.value_or(job_->legs()));
    inquiry.with_endings = terms.with_endings;
    inquiry.answer_bytes = selection.records_max(job_->timeline) * (question.kept_bytes() + sizeof(Step));
    return read_excerpts(inquiry, question.kept_bytes(), terms.survivors, sink);
  };
}

job::TrackSource Results::matching(job::Selection selection, store::query::Condition condition,
                                   Terms terms) const {
  auto question = store::query::Question::about(*job_, selection);
  const std::size_t carried_bytes = condition.carried_bytes();
  question.kind = std::move(condition);
  return [=, *this, all = std::move(selection.trajectories)](job::TrajectoryRange places,
                                                             const job::TrackSink& sink) {
    const job::Trajectories trajectories = all.at_places(places);
    Inquiry inquiry(*job_, trajectories, question);
    inquiry.with_endings = terms.with_endings;
    inquiry.carried_bytes = carried_bytes;
    inquiry.answer_bytes = question.kept_bytes() + store::query::lone_row_bytes;
    return read_excerpts(inquiry, question.kept_bytes(), terms.survivors, [&](std::span<job::Track> tracks) {
      auto end = tracks.begin();  // swapping keeps the room that each track has
      for (job::Track& track : tracks)
        if (!track.steps.empty()) std::swap(track, *end++);
      return end == tracks.begin() ? Result<>() : sink({tracks.begin(), end});
    });
  };
}

Result<> Results::ask(const Inquiry& inquiry, bool survivors,
                      const std::function<Result<>(const Answers&)>& take) const {
  if (can_only_read() &&
      inquiry.question.size() + store::Query::other_bytes_max > platform::readers_frame_bytes_max)
    return bad_input(
        "that is too long a question for a cluster file that can only read; use fewer times or layers");
  TW_TRY(fetch_ends());
  Connection& connection = client_->connection();
  Reader reader(connection.clock(), connection.network(), status_.id, *job_, inquiry,
                complete() || stored_legs_ ? Reader::Extent::whole : Reader::Extent::prefixes,
                &*proofs_->ends);
  const auto note_and_take = [&](const Answers& answers) {
    *has_met_prefixes_ |= !answers.is_whole;
    return take(answers);
  };
  return drive(
      reader, [&] { return reader.take_answers().and_then(note_and_take); }, survivors && complete());
}

Result<> Results::read_excerpts(const Inquiry& inquiry, std::size_t kept_bytes, bool survivors,
                                const std::function<Result<>(std::span<job::Track>)>& sink) const {
  std::vector<job::Track> tracks;
  return ask(inquiry, survivors, [&](const Answers& answers) {
    return assemble(inquiry, answers, kept_bytes, tracks).and_then([&] { return sink(tracks); });
  });
}

job::TrackSource Results::ends() const {
  TW_CHECK(complete());
  return [*this](job::TrajectoryRange range, const job::TrackSink& sink) -> Result<> {
    TW_TRY(fetch_ends());
    Connection& connection = client_->connection();
    bool ends_early = false;  // some trajectory, which so has no record in the last leg
    const auto pass_on = [&](std::span<const job::Track> tracks) -> Result<> {
      ends_early = std::ranges::any_of(tracks, [](const job::Track& track) { return track.steps.empty(); });
      if (ends_early) return failure("the last leg is not enough");
      range.first += tracks.size();
      return sink(tracks);
    };
    {
      Reader reader(connection.clock(), connection.network(), status_.id, *job_, range, Reader::Extent::whole,
                    &*proofs_->ends, job_->legs() - 1);
      Result<> driven = drive(reader, [&] { return reader.take().and_then(pass_on); });
      if (!ends_early) return driven;
    }
    return read(range, sink, false);
  };
}

bool Results::is_beyond_repair() const {
  const Result<control::JobStatus> now = client_->status(status_.id);
  return now && now->shortage && now->shortage->is_beyond_repair;
}

Result<> Results::fetch_ends() const {
  if (proofs_->ends) return {};
  const bool were_kept = complete() && job_->engine != "0.4.0";
  const Result<Bytes> encoded = were_kept ? client_->outcomes(status_) : Bytes();
  TW_TRY(encoded);
  proofs_->ends.emplace(*encoded, job_->shards());
  return {};
}

// A sheet needs only a few legs, but only the last one can prove them.
Result<> Results::fetch_proofs_of_sums(std::uint32_t member) const {
  TW_TRY(fetch_ends());
  if (proofs_->ends->empty() || proofs_->of_sums.contains(member)) return {};
  std::vector<Reader::Piece> pieces;
  for (std::uint32_t part = 0; part < job_->plan.sum_parts; ++part) {
    const std::uint32_t shard = job_->sum_shard(member, part);
    pieces.push_back({.shard = shard, .end_leg = job_->legs(), .outcome = (*proofs_->ends)[shard]});
  }
  Connection& connection = client_->connection();
  Reader reader(connection.clock(), connection.network(), status_.id, *job_, std::move(pieces));
  std::vector<std::vector<std::uint64_t>> parts;
  TW_TRY(drive(reader, [&] {
    return reader.take_piece().map([&](const std::vector<store::Slices::Leg>& legs) {
      std::ranges::transform(legs, std::back_inserter(parts.emplace_back()), &store::Slices::Leg::outcome);
    });
  }));
  proofs_->of_sums[member] = std::move(parts);
  return {};
}

Result<> Results::read(job::TrajectoryRange range, const job::TrackSink& sink, bool may_settle) const {
  if (range.first > range.end || range.end > job_->trajectories()) {
    return bad_input(fmt::format("trajectories {}:{} are not all in the job, which has 0:{}", range.first,
                                 range.end, job_->trajectories()));
  }
  TW_TRY(fetch_ends());
  Connection& connection = client_->connection();
  Reader reader(connection.clock(), connection.network(), status_.id, *job_, range,
                complete() ? Reader::Extent::whole : Reader::Extent::prefixes, &*proofs_->ends);
  return drive(
      reader, [&] { return reader.take().and_then(sink); }, may_settle);
}

Result<sums::Entries> Results::sheet(sums::Sheet sheet) const {
  constexpr std::uint32_t legs_at_once = 4;
  TW_CHECK(complete() || stored_legs_ > 0);
  const Step every = job_->grids.at(sheet.grid).every, first_step = sheet.bin * every;
  const std::uint32_t end_leg = std::min(job_->leg_of(first_step + (every - 1)) + 1,
                                         stored_legs_.value_or(job_->legs())),
                      slice = sums::SliceIndex(*job_).of(sheet);
  const std::array place = {sheet.member, slice, job_->leg_of(first_step), end_leg};
  const sums::Cells cells(*job_);
  const sums::CellRange range = cells.range_of(sheet);
  if (place == later_->place && range.first >= later_->first) {
    const std::span<const sums::Entry> entries = sums::within(later_->entries, range);
    return sums::Entries(entries.begin(), entries.end());
  }
  TW_TRY(fetch_proofs_of_sums(sheet.member));
  std::vector<Reader::Piece> pieces;
  for (std::uint32_t part = 0; part < job_->plan.sum_parts; ++part) {
    for (std::uint32_t leg = job_->leg_of(first_step); leg < end_leg; leg += legs_at_once) {
      Reader::Piece piece{job_->sum_shard(sheet.member, part), slice, leg,
                          std::min(leg + legs_at_once, end_leg)};
      if (!proofs_->of_sums.empty())
        piece.outcome = proofs_->of_sums.at(sheet.member)[part].at(piece.end_leg - 1);
      pieces.push_back(piece);
    }
  }

  Connection& connection = client_->connection();
  Reader reader(connection.clock(), connection.network(), status_.id, *job_, std::move(pieces));
  sums::Table table;
  const auto take = [&]() -> Result<> {
    const Result<std::vector<store::Slices::Leg>> legs = reader.take_piece();
    TW_TRY(legs);
    for (const store::Slices::Leg& leg : *legs) {
      const ByteView bytes = store::sums_in(leg.bytes);
      const std::optional<sums::Entries> entries = bytes.empty() ? sums::Entries() : sums::decode(bytes);
      if (!entries) return failure("a chunk of the grid's sums does not fit its job");
      table.add(sums::within(*entries, {range.first, cells.end()}));
    }
    return {};
  };
  TW_TRY(drive(reader, take));
  sums::Entries entries = table.take_sorted();
  const auto end = std::ranges::lower_bound(entries, range.end, {}, &sums::Entry::cell);
  *later_ = {place, range.end, {end, entries.end()}};
  entries.erase(end, entries.end());
  return entries;
}

Result<> Results::drive(Reader& reader, const std::function<Result<>()>& take, bool may_settle) const {
  Connection& connection = client_->connection();
  bool insists = is_stopped() && !stored_legs_;
  reader.set_insistent(insists);
  while (!reader.finished()) {
    run_until(connection, [&] { return reader.ready() || reader.wanted(); });
    if (may_settle &&
        (reader.ready() ? reader.has_given_up() : reader.has_lost_a_leg() && is_beyond_repair())) {
      may_settle = false;
      reader.settle_for_what_survives();
    } else if (insists && reader.ready() && reader.has_given_up()) {
      *has_met_losses_ = true;
      reader.set_insistent(insists = false);
    } else if (reader.ready()) {
      TW_TRY(take());
      // Sends the requests that `take` made, so that the holders work while the sink does.
      connection.run_until([] { return false; }, 0s);
    } else {
      const Reader::Shards shards = *reader.wanted();
      const Result<control::Locations> locations = locate(shards.first, shards.end);
      TW_TRY(locations);
      reader.locate(shards, *locations);
    }
  }
  *has_met_losses_ |= status_.mark && reader.first_leg_given_up() < status_.mark->legs;
  return {};
}

Result<Verification> Results::verify() const {
  // No other version traces the job again, so none needs its seeds.
  const std::uint32_t seed_pieces = job_->engine == TIDEWRIGHT_VERSION ? control::seed_pieces_of(*job_) : 0;
  const store::Stamp stamp =
      complete() ? store::Stamp{store::Rank::finished, status_.results()} : store::Stamp{store::Rank::open};
  const Result<> fetched = fetch_ends();
  Result<Verification> found =
      audit(*client_, {status_.id, job_->shards(), job_->legs(), seed_pieces, job_->copies, stamp},
            proofs_->ends.value_or(store::Outcomes()));
  if (found && found->sound()) TW_TRY(fetched);
  return found;
}

}  // namespace tidewright::client
