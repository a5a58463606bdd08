#include "deploy/etcd/warden.hpp"

#include <csignal>
#include <thread>

namespace tidewright::deploy {
namespace {

using namespace std::chrono_literals;
using SteadyClock = std::chrono::steady_clock;

// Time for a member that has just started to replay its changes of membership, and for a leader that has
// lost its quorum to step down, and so forget how much it believes the others have.
constexpr auto settling_time = 2s;
// Each is doubled whenever it may have been too short.
constexpr auto election_time_max = 10s, catching_up_max = 90s;
constexpr auto between_trials = 10s, deposing_time = 5s;  // of a leader
constexpr auto between_inspections_min = 10s;
constexpr int rest_for_each_inspection = 50;  // times as long as it took
constexpr std::uint64_t unused_bytes_max = 64 * MiB;

// What will pass goes first, so that a member which needs a person does not end the tending of the others.
void keep_first(Result<>& kept, Result<> next) {
  if (!next && (kept || next.error().kind == Error::Kind::unavailable)) kept = std::move(next);
}

bool is_awake(EtcdMember& ward) { return ward.process().running() && !ward.process().paused(); }

// It has nothing to lose, and takes the place of one that could vote.
bool is_paused_blank(EtcdMember& ward, const std::vector<Sighting>& members) {
  const Sighting& own = members[ward.index()];
  return own.set_aside && !own.unread && own.log == LogEnd() && ward.process().paused();
}

Courier::Way straight(const EtcdMember& ward, std::size_t to) {
  return {std::uint8_t(ward.index()), std::uint8_t(to)};
}

std::vector<std::size_t> running_holders(const std::vector<Sighting>& members) {
  std::vector<std::size_t> holders;
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (members[i].running && has_greatest_log(members, i)) holders.push_back(i);
  }
  return holders;
}

}  // namespace

Warden::Warden(platform::EventLoop& loop, const platform::ClusterFile& cluster, std::span<EtcdMember> wards,
               spdlog::logger& log, Surveyor* surveyor, Courier* courier)
    : admin_(loop, cluster),
      member_count_(cluster.etcd.size()),
      wards_(wards),
      log_(log),
      surveyor_(surveyor),
      courier_(courier),
      rejoiner_(admin_, log) {}

Result<> Warden::tend(const std::function<void()>& on_votes) {
  if (wards_.size() < member_count_ && is_awake(wards_.front())) depose_if_stalled(wards_.front());
  const auto through = admin_.first_in_quorum(admin_.everyone());
  return through ? tend_through(*through, on_votes) : tend_without_quorum();
}

Result<> Warden::tend_through(std::size_t through, const std::function<void()>& on_votes) {
  outage_.reset();
  Result<> result;
  bool rejoining = false;
  for (EtcdMember& ward : wards_) {
    const bool stopped = !ward.process().running();
    if (stopped && rejoining) continue;
    Result<> tended = tend_with_quorum(ward, through);
    ward.note_quorum(tended && is_awake(ward));
    rejoining |= stopped && ward.process().running();
    keep_first(result, std::move(tended));
  }
  if (result && on_votes && std::ranges::all_of(wards_, is_awake)) on_votes();
  if (result || result.error().kind != Error::Kind::unavailable) keep_first(result, inspect());
  return result;
}

Result<> Warden::tend_with_quorum(EtcdMember& ward, std::size_t through) {
  if (!ward.process().running()) {
    progress_[ward.index()].behind_since.reset();
    TW_TRY(rejoiner_.rejoin(ward, through));
    return unavailable("an etcd member is rejoining");
  }
  Progress& progress = progress_[ward.index()];
  Result<> voting;
  if (!ward.process().paused() &&
      (progress.admitted != ward.process().pid() || !admin_.first_in_quorum({ward.index()}))) {
    voting = admit(ward, through);
  }
  if (voting || !progress.behind_since)
    progress.behind_since = voting ? std::nullopt : std::optional(SteadyClock::now());
  if (voting || SteadyClock::now() - *progress.behind_since < catching_up_max * (1 << progress.stops))
    return voting;
  // Beyond a cut link it could not rejoin, and its vote is needed if the leader is lost.
  if (!reaches_leader(through)) {
    progress.behind_since.reset();
    return voting;
  }
  // Damage can make etcd hang, and not only crash.
  log_.warn("etcd member {} does not catch up, and is stopped", ward.index());
  progress = {.stops = std::min(progress.stops + 1, 6U)};
  TW_TRY(ward.stop());
  return voting;
}

Result<> Warden::admit(EtcdMember& ward, std::size_t through) {
  const auto seats = admin_.seats(through);
  TW_TRY(seats);
  const auto seat = std::ranges::find(*seats, ward.index(), &Seat::member);
  const std::uint64_t own_id = ward.owner().seat;
  if (own_id != 0 && (seat == seats->end() || seat->id != own_id)) {
    log_.info("etcd member {} is stopped, since the quorum has no seat for it", ward.index());
    TW_TRY(ward.stop());
    return unavailable("an etcd member has lost its seat");
  }
  if (seat != seats->end() && seat->learner)
    TW_TRY(admin_.promote(through, *seat));  // refused until it is in step
  if (!admin_.first_in_quorum({ward.index()})) return unavailable("an etcd member is catching up");
  if (const auto noted = ward.note_vote(); !noted) log_.warn("{}", noted.error().message);
  if (std::exchange(progress_[ward.index()].admitted, ward.process().pid()) != ward.process().pid())
    inspection_due_ = {};
  return {};
}

bool Warden::reaches_leader(std::size_t through) {
  const auto status = admin_.status(through);
  const auto seats = admin_.seats(through);
  if (!status || !seats) return false;
  const auto leader = std::ranges::find(*seats, status->leader, &Seat::id);
  return leader != seats->end() && admin_.seats(leader->member) &&
         admin_.passes_large_packets(leader->member);
}

// A leader whose links lose large packets keeps its office by heartbeats, and can commit nothing. Nor can it
// hand over to those who lag. So it is paused until they have chosen another.
void Warden::depose_if_stalled(EtcdMember& ward) {
  Progress& progress = progress_[ward.index()];
  if (SteadyClock::now() < progress.trial_due) return;
  progress.trial_due = SteadyClock::now() + between_trials;
  const auto leads = [&] {
    const auto status = admin_.status(ward.index());
    return status && status->leader != 0 && status->leader == ward.owner().seat;
  };
  if (!leads()) return;
  std::vector<Seat> others = admin_.seats(ward.index()).value_or(std::vector<Seat>());
  std::erase_if(others, [&](const Seat& seat) { return seat.learner || seat.member == ward.index(); });
  const std::size_t majority = (others.size() + 1) / 2 + 1;
  // Those that failed the last time are asked last, since each costs a timeout.
  std::ranges::stable_partition(others, [&](const Seat& seat) { return !unreached_.contains(seat.member); });
  std::size_t sound = 1;
  for (const Seat& seat : others) {
    if (sound >= majority) break;
    unreached_.insert(seat.member);
    if (admin_.passes_large_packets(seat.member)) sound += unreached_.erase(seat.member);
  }
  if (sound >= majority) return;
  // While small writes go through, it makes way only for others that can do without it.
  const auto follows = [&](const Seat& seat) { return admin_.is_following(ward.index(), seat); };
  if (admin_.write_nothing(ward.index()) && std::cmp_less(std::ranges::count_if(others, follows), majority))
    return;
  if (!leads() || !is_awake(ward)) return;
  log_.warn(
      "etcd member {} leads, but its large packets reach no quorum, so it makes way; look at this machine's "
      "links",
      ward.index());
  ::kill(ward.process().pid(), SIGSTOP);
  std::this_thread::sleep_for(deposing_time);
  ::kill(ward.process().pid(), SIGCONT);
}

Result<> Warden::inspect() {
  const Time began = SteadyClock::now();
  if (began < inspection_due_ || std::ranges::none_of(wards_, is_awake)) return {};
  const auto audit = audit_members(admin_);
  TW_TRY(audit);
  for (EtcdMember& ward : wards_) {
    if (!is_awake(ward)) continue;
    if (std::ranges::count(audit->read, ward.index()) == 0) return unavailable("an etcd member is slow");
    TW_TRY(replace_if_damaged(ward, *audit));
  }
  for (EtcdMember& ward : wards_) {
    if (is_awake(ward) && audit->passes(ward.index())) TW_TRY(tidy(ward, *audit));
  }
  const Time now = SteadyClock::now();
  const auto rest =
      std::clamp<Time::duration>(rest_for_each_inspection * (now - began), between_inspections_min, 10min);
  inspection_due_ = now + (audit->damaged.empty() ? rest : between_inspections_min);
  return {};
}

// One at a time, and only if the others are a quorum without it.
Result<> Warden::replace_if_damaged(EtcdMember& ward, const Audit& audit) {
  if (audit.passes(ward.index())) return {};
  log_.warn("etcd member {} holds damaged entries in {}", ward.index(), ward.process().data().string());
  if (audit.damaged.front() != ward.index() || 2 * (audit.read.size() - 1) <= member_count_) return {};
  TW_TRY(ward.stop());
  ward.note_damaged();
  return unavailable("a damaged etcd member is being replaced");
}

Result<> Warden::tidy(EtcdMember& ward, const Audit& audit) {
  if (ward.has_old_data() && audit.agreed) {
    const auto sound = check_against_old_data(admin_, ward.index(), ward.all_old_data());
    TW_TRY(sound);
    const Result<> dropped =
        *sound ? ward.drop_old_data() : failure("the copy that was to replace it has damaged entries");
    if (!dropped) log_.warn("etcd member {} keeps its old data: {}", ward.index(), dropped.error().message);
  }
  // Its file never shrinks by itself, and is copied whole.
  const auto status = admin_.status(ward.index());
  std::error_code error;
  if (status && status->database_bytes > 4 * status->used_bytes + unused_bytes_max &&
      std::filesystem::space(ward.process().data(), error).available > bytes_to_rejoin(status->used_bytes)) {
    std::ignore = admin_.ask(ward.index(), "/v3/maintenance/defragment", EtcdAdmin::Json::object(),
                             status->database_bytes);  // or else the next time
  }
  ward.keep_room();
  return {};
}

Result<> Warden::tend_without_quorum() {
  if (!outage_) outage_.emplace(Outage());
  for (EtcdMember& ward : wards_) {
    ward.note_quorum(false);
    progress_[ward.index()].behind_since.reset();
  }
  const bool all_run = std::ranges::all_of(wards_, [](EtcdMember& ward) { return ward.process().running(); });
  if (all_run && SteadyClock::now() - outage_->began < settling_time)
    return unavailable("etcd has no quorum");
  for (EtcdMember& ward : wards_) TW_TRY(ward.check_folder());
  const auto members = survey();
  if (!members && all_run) return unavailable("etcd has no quorum");
  TW_TRY(members);
  if (copies_from_afar(*members)) {
    const std::size_t source = *holder_with_seats(*members);
    outage_->out_of_reach = false;
    wards_.front().note_copy_from_afar();
    return copy_greatest_log(wards_.front(), *members, (*members)[source].seats, surveyor_->way_to(source));
  }

  // A holder starts without the seats, and the other holders may take seconds to prove out of reach.
  const Sighting& first = (*members)[wards_.front().index()];
  const bool starts_anyway = wards_.size() == 1 && !first.running && !first.resting &&
                             has_greatest_log(*members, wards_.front().index());
  const auto settled = starts_anyway ? std::vector<Seat>() : settled_seats(*members);
  TW_TRY(settled);
  const std::vector<Seat>& seats = *settled;
  for (EtcdMember& ward : wards_) ward.note_seats(seats);
  std::vector<bool> voters = voters_of(seats, member_count_);
  const bool stuck = is_stuck(*members);
  // A second try waits in any case.
  const bool in_vain =
      outage_->stops == 0 && no_majority_can_start(*members, outage_->as_source_answered, voters);
  // Those that reach different holders of the greatest log give none of them a majority.
  if ((stuck || in_vain) && wards_.size() == 1 && is_awake(wards_.front())) {
    EtcdMember& ward = wards_.front();
    const bool reaches_all = reaches_every_greatest_log(*members);
    if (courier_ && should_copy(*members, voters, ward.index(), reaches_all)) {
      ++outage_->stops;
      return copy_greatest_log(ward, *members, seats, straight(ward, outage_->source));
    }
    if (stuck && !reaches_all) voters.clear();
  }
  std::vector<Start> starts = choose_starts(*members, voters, stuck);
  for (EtcdMember& ward : wards_) {
    if (stuck && is_paused_blank(ward, *members)) starts[ward.index()] = Start::stop;
  }
  Result<> result;
  for (EtcdMember& ward : wards_) keep_first(result, carry_out(starts[ward.index()], ward, *members, seats));
  TW_TRY(result);
  if (SteadyClock::now() - outage_->last_change > settling_time &&
      std::ranges::none_of(*members, &Sighting::in_quorum)) {
    for (EtcdMember& ward : wards_) {
      if ((*members)[ward.index()].running) TW_TRY(stop_if_it_cannot_vote(ward));
    }
  }
  return explain_wait(*members);
}

Result<std::vector<Sighting>> Warden::survey() {
  Result<std::vector<Sighting>> members;
  if (surveyor_)
    members = surveyor_->survey();
  else
    std::ranges::transform(wards_, std::back_inserter(*members), &EtcdMember::sighting);
  if (members) discount_suspects(*members);
  return members;
}

bool Warden::copies_from_afar(const std::vector<Sighting>& members) {
  std::vector<Sighting>& before = outage_->as_seats_were_told;
  if (before.empty()) before = members;
  if (!holder_with_seats(members)) before.clear();
  return courier_ && outage_->out_of_reach && should_copy_from_afar(members, before, wards_.front().index());
}

// Only etcd can tell from its files that they are a learner's, or, if 0.4.0 wrote them, another member's.
Result<> Warden::stop_if_it_cannot_vote(EtcdMember& ward) {
  if (!is_awake(ward)) return {};
  const auto seats = admin_.seats(ward.index()).value_or(std::vector<Seat>());
  const auto own = std::ranges::find(seats, ward.owner().seat, &Seat::id);
  if (own == seats.end() || (own->member == ward.index() && !own->learner)) return {};
  // One that has voted is a learner only while it replays its log, unless it lost the news of its promotion.
  // However long it took to start, the replay begins only as it first answers.
  Progress& progress = progress_[ward.index()];
  if (std::exchange(progress.learner, ward.process().pid()) != ward.process().pid())
    progress.learner_since = SteadyClock::now();
  if (own->member == ward.index() &&
      SteadyClock::now() - progress.learner_since < (ward.may_have_voted() ? 30s : settling_time)) {
    return {};
  }
  TW_TRY(ward.stop());
  if (own->member != ward.index()) return ward.note_folder_of(own->member);
  log_.info("etcd member {} is stopped until there is a quorum, since it is only a learner", ward.index());
  ward.note_learner();
  return {};
}

Result<> Warden::carry_out(Start start, EtcdMember& ward, const std::vector<Sighting>& members,
                           const std::vector<Seat>& seats) {
  switch (start) {
    case Start::wait: break;
    case Start::new_cluster:
      log_.info("etcd member {} starts a new cluster, since none has ever had a leader", ward.index());
      return ward.start_new_cluster(founding_token(members));
    case Start::own_disk:
      log_.info("etcd member {} starts on its own disk, now that all logs have been compared", ward.index());
      return ward.start_on_own_disk();
    case Start::blank:
      // etcd would refuse it as incompatible.
      if (admin_.lacks_version(outage_->source))
        return copy_greatest_log(ward, members, seats, straight(ward, outage_->source));
      TW_TRY(prepare_to_be_filled(ward, members[outage_->source], database_bytes_in(ward.process().data())));
      log_.info("etcd member {} starts blank, to be filled by a member with a greater log", ward.index());
      return ward.start_blank(seats, log_on_offer(members, ward.index()));
    case Start::stop:
      if (!is_awake(ward) && !is_paused_blank(ward, members)) break;
      log_.info("etcd member {} is stopped, so that others may form a quorum", ward.index());
      ward.make_way();
      ++outage_->stops;
      return ward.stop();
  }
  return {};
}

Result<> Warden::prepare_to_be_filled(EtcdMember& ward, const Sighting& source,
                                      std::uint64_t database_bytes) {
  const auto& jobs = source.first_jobs;
  Result<> ready = jobs ? ward.check_jobs([&] { return *jobs; }) : Result<>();
  if (ready) ready = ward.prepare_to_copy(source.founding, database_bytes);
  if (ready) return {};
  ward.make_way();
  return unavailable(ready.error().message);
}

// It is started by the same rule as any other, once all logs have been compared again.
Result<> Warden::copy_greatest_log(EtcdMember& ward, const std::vector<Sighting>& members,
                                   const std::vector<Seat>& seats, const Courier::Way& way) {
  const Sighting& source = members[way.back()];
  log_.info("etcd member {} is stopped to copy the files of member {}, which cannot fill enough others",
            ward.index(), way.back());
  TW_TRY(ward.stop());
  const std::filesystem::path beside = courier_ ? "" : wards_[way.back()].process().data();
  const auto files = courier_ ? courier_->list(way) : std::vector<Courier::File>();
  TW_TRY(files);
  std::uint64_t bytes = courier_ ? 0 : bytes_to_copy(beside);
  for (const Courier::File& file : *files) bytes += file.bytes;
  TW_TRY(prepare_to_be_filled(ward, source, as_database_bytes(bytes)));
  const LogOwner owner{std::ranges::find(seats, ward.index(), &Seat::member)->id, source.founding};
  const Result<> copied = ward.take_copy(owner, source.log, [&](const std::filesystem::path& data) {
    return courier_ ? courier_->fetch(way, *files, data) : copy_data(beside, data);
  });
  if (copied) return unavailable("etcd has no quorum yet");
  ward.make_way();
  return unavailable(copied.error().message);
}

Result<> Warden::explain_wait(const std::vector<Sighting>& members) {
  const auto founding = prevailing_founding(members);
  for (EtcdMember& ward : wards_) {
    const Sighting& own = members[ward.index()];
    if (!founding) TW_TRY(ward.check_founding(0));
    if (founding && *founding != 0 && is_stranger(own, *founding))
      return unavailable(ward.check_founding(*founding).error().message);
    if (const auto readable = own.unread ? ward.check_readable() : Result<>(); !readable) {
      return unavailable("etcd has no quorum, and " + readable.error().message +
                         "; move the folder away if it is past mending");
    }
    if (!own.damaged && !own.resting) continue;
    return unavailable("etcd has no quorum, and cannot start on " + ward.process().data().string() +
                       "; see " + ward.process().log().string() +
                       ", and move the folder away if it is past mending");
  }
  if (!founding || std::ranges::any_of(members, &Sighting::refused))
    return unavailable(
        "etcd has no quorum, and some members are on the wrong folders: see their nodes' logs");
  return unavailable("etcd has no quorum yet");
}

// The seats according to a voter that has the greatest log and has been running for a while, if any has.
Result<std::vector<Seat>> Warden::settled_seats(const std::vector<Sighting>& members) {
  auto& since = outage_->greatest_running_since;
  std::vector<std::size_t> holders = running_holders(members);
  bool has_news = false;
  // A new holder may be within reach, and the others take seconds to prove that they are not.
  const auto look_for_news = [&, known = holders] {
    const auto now = survey();
    return has_news = now && (copies_from_afar(*now) || !std::ranges::includes(known, running_holders(*now)));
  };
  while (const auto told = admin_.first_seating(holders, look_for_news)) {
    const auto& [i, seats] = *told;
    std::erase(holders, i);
    outage_->out_of_reach = false;
    if (!since) since = SteadyClock::now();
    const auto own = std::ranges::find(seats, members[i].seat, &Seat::id);
    if (own != seats.end() && (own->learner || own->member != i)) continue;  // it is about to be stopped
    if (std::exchange(outage_->source, i) != i || outage_->as_source_answered.empty())
      outage_->as_source_answered = members;
    return SteadyClock::now() - *since < settling_time ? std::vector<Seat>() : seats;
  }
  since.reset();
  outage_->as_source_answered.clear();
  if (has_news) return unavailable("etcd has no quorum yet");
  const bool out_of_reach = outage_->out_of_reach = !holders.empty();
  // A member that cannot be filled from there must not be the one that all wait for.
  if (out_of_reach && wards_.size() == 1 && SteadyClock::now() - outage_->last_change > settling_time)
    wards_.front().make_way();
  return std::vector<Seat>();
}

bool Warden::reaches_every_greatest_log(const std::vector<Sighting>& members) {
  return std::ranges::all_of(running_holders(members),
                             [&](std::size_t i) { return admin_.seats(i).has_value(); });
}

bool Warden::is_stuck(const std::vector<Sighting>& members) {
  std::vector<std::pair<bool, LogEnd>> seen;
  seen.reserve(members.size());
  for (const Sighting& member : members) seen.emplace_back(member.running, member.log);
  if (std::exchange(outage_->last_seen, seen) != seen) outage_->last_change = SteadyClock::now();
  return SteadyClock::now() - outage_->last_change > election_time_max * (1 << std::min(outage_->stops, 6U));
}

Result<> start_local_etcd(const platform::ClusterFile& cluster, std::span<EtcdMember> members,
                          spdlog::logger& log) {
  platform::EventLoop loop;
  Warden warden(loop, cluster, members, log);
  const auto deadline = SteadyClock::now() + 60s;
  while (true) {
    auto tended = warden.tend();
    if (tended || tended.error().kind != Error::Kind::unavailable || SteadyClock::now() > deadline)
      return tended;
    std::this_thread::sleep_for(30ms);
  }
}

bool etcd_has_quorum(const platform::ClusterFile& cluster) {
  platform::EventLoop loop;
  EtcdAdmin admin(loop, cluster);
  for (const auto deadline = SteadyClock::now() + 3s; SteadyClock::now() < deadline;) {
    if (admin.first_in_quorum(admin.everyone())) return true;
    std::this_thread::sleep_for(30ms);
  }
  return false;
}

}  // namespace tidewright::deploy
