#include "deploy/etcd/warden.hpp"

#include <numeric>
#include <thread>

namespace tidewright::deploy {
namespace {

using namespace std::chrono_literals;
using SteadyClock = std::chrono::steady_clock;

// Time for a member that has just started to replay its changes of membership, and for a leader that has
// lost its quorum to step down, and so forget how much it believes the others have.
constexpr auto settling_time = 2s;

}  // namespace

Warden::Warden(platform::EventLoop& loop, const platform::ClusterFile& cluster, std::span<EtcdMember> wards,
               Survey survey, spdlog::logger& log)
    : admin_(loop, cluster),
      member_count_(cluster.etcd.size()),
      wards_(wards),
      survey_(std::move(survey)),
      log_(log) {}

Result<> Warden::tend() {
  std::vector<std::size_t> everyone(member_count_);
  std::iota(everyone.begin(), everyone.end(), 0);
  const auto through = admin_.first_in_quorum(everyone);
  if (!through) return tend_without_quorum();
  greatest_running_since_.reset();
  Result<> result;
  for (EtcdMember& ward : wards_) {
    if (auto tended = tend_with_quorum(ward, *through); !tended) result = std::move(tended);
  }
  return result;
}

Result<> Warden::tend_with_quorum(EtcdMember& ward, std::size_t through) {
  if (!ward.process().running()) {
    TW_TRY(rejoin(ward, through));
    return unavailable("an etcd member is rejoining");
  }
  if (ward.process().paused()) return {};
  const auto seats = admin_.seats(through);
  TW_TRY(seats);
  const auto seat = std::ranges::find(*seats, ward.index(), &Seat::member);
  if (seat != seats->end() && seat->learner)
    TW_TRY(admin_.promote(through, *seat));  // refused until it is in step
  if (!admin_.first_in_quorum({ward.index()})) return unavailable("an etcd member is catching up");
  ward.settle();
  return {};
}

Result<> Warden::rejoin(EtcdMember& ward, std::size_t through) {
  auto seats = admin_.seats(through);
  TW_TRY(seats);
  // Even a learner's seat is given up: the leader remembers how much it has sent there.
  if (const auto seat = std::ranges::find(*seats, ward.index(), &Seat::member); seat != seats->end()) {
    TW_TRY(admin_.remove(through, *seat));
    seats->erase(seat);
  }
  TW_TRY(admin_.add_learner(through, ward.index()));
  seats->push_back({.member = ward.index(), .learner = true});
  log_.info("etcd member {} rejoins as a learner, since the others have a quorum", ward.index());
  return ward.start_blank(*seats);
}

Result<> Warden::tend_without_quorum() {
  if (std::ranges::all_of(wards_, [](EtcdMember& ward) { return ward.process().running(); })) {
    return unavailable("etcd has no quorum");
  }
  const auto members = survey_();
  TW_TRY(members);
  const std::vector<Seat> seats = settled_seats(*members);
  std::vector<bool> voters(seats.empty() ? 0 : member_count_);
  for (const Seat& seat : seats) voters[seat.member] = !seat.learner;

  const std::vector<Start> starts = choose_starts(*members, voters);
  for (EtcdMember& ward : wards_) {
    switch (starts[ward.index()]) {
      case Start::wait: break;
      case Start::new_cluster:
        log_.info("etcd member {} starts a new cluster, since none has ever had a leader", ward.index());
        TW_TRY(ward.start_new_cluster());
        break;
      case Start::own_disk:
        log_.info("etcd member {} starts on its own disk, now that all logs have been compared",
                  ward.index());
        TW_TRY(ward.start_on_own_disk());
        break;
      case Start::blank:
        log_.info("etcd member {} starts blank, to be filled by a member with a greater log", ward.index());
        TW_TRY(ward.start_blank(seats));
        break;
    }
  }
  for (EtcdMember& ward : wards_) {
    if (!(*members)[ward.index()].damaged) continue;
    return unavailable("etcd has no quorum, and cannot start on " + ward.process().data().string() +
                       "; see " + ward.process().log().string());
  }
  return unavailable("etcd has no quorum yet");
}

// The seats according to a member that has the greatest log and has been running for a while, if any has.
std::vector<Seat> Warden::settled_seats(const std::vector<Sighting>& members) {
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (!members[i].running || members[i].log != greatest_log(members)) continue;
    auto seats = admin_.seats(i);
    if (!seats) continue;
    if (!greatest_running_since_) greatest_running_since_ = SteadyClock::now();
    return SteadyClock::now() - *greatest_running_since_ < settling_time ? std::vector<Seat>() : *seats;
  }
  greatest_running_since_.reset();
  return {};
}

Result<> start_local_etcd(const platform::ClusterFile& cluster, std::span<EtcdMember> members,
                          spdlog::logger& log) {
  platform::EventLoop loop;
  const auto survey = [&] {
    std::vector<Sighting> sightings;
    for (EtcdMember& member : members) sightings.push_back(member.sighting());
    return sightings;
  };
  Warden warden(loop, cluster, members, survey, log);
  const auto deadline = SteadyClock::now() + 60s;
  while (true) {
    auto tended = warden.tend();
    if (tended || tended.error().kind != Error::Kind::unavailable || SteadyClock::now() > deadline)
      return tended;
    std::this_thread::sleep_for(30ms);
  }
}

}  // namespace tidewright::deploy
