#include "deploy/etcd/rejoin.hpp"

#include "deploy/etcd/audit.hpp"

namespace tidewright::deploy {
namespace {

using namespace std::chrono_literals;
using SteadyClock = std::chrono::steady_clock;

// How long another member that has no vote is waited for: if it is silent, and if it may be copying.
constexpr auto patience_with_silence = 4s, patience_with_copying = 120s;
constexpr auto patience_with_comparing = 15s;
// With two, one lost disk still leaves all that was acknowledged.
constexpr std::size_t voters_min = 2;

std::size_t voters_beside(std::size_t member, const std::vector<Seat>& seats) {
  return std::ranges::count_if(seats,
                               [&](const Seat& seat) { return !seat.learner && seat.member != member; });
}

}  // namespace

Result<> Rejoiner::rejoin(EtcdMember& ward, std::size_t through) {
  const auto status = admin_.status(through);
  TW_TRY(status);
  TW_TRY(ward.check_term(status->term));
  TW_TRY(ward.check_founding(status->founding));
  TW_TRY(ward.check_jobs([&] { return admin_.first_jobs(through); }));
  TW_TRY(ward.prepare_to_copy(status->founding, status->database_bytes));
  auto seats = admin_.seats(through);
  TW_TRY(seats);
  TW_TRY(check_no_twin(ward, through, status->leader, *seats));
  TW_TRY(await_others(ward, through, *seats));
  TW_TRY(check_leader(ward, status->leader, *seats));

  // Of three members, two that rejoin at once would find no quorum. Of five they must take turns.
  const bool in_turns = admin_.everyone().size() > 3;
  if (in_turns) TW_TRY(admin_.take_turn(through));
  const Result<> changed = change_seat(ward, through, *seats);
  if (in_turns) admin_.end_turn(through);
  TW_TRY(changed);
  log_.info("etcd member {} rejoins as a learner, since the others have a quorum", ward.index());
  return ward.start_blank(*seats);
}

// A machine that was replaced may come back, and still believe that the name is its own.
Result<> Rejoiner::check_no_twin(const EtcdMember& ward, std::size_t through, std::uint64_t leader,
                                 const std::vector<Seat>& seats) {
  const auto own = std::ranges::find(seats, ward.index(), &Seat::member);
  const auto leading = std::ranges::find(seats, leader, &Seat::id);
  if (own == seats.end() || leading == seats.end()) return {};
  const auto still_leads = [&] {
    return admin_.write_nothing(through) &&
           admin_.status(through).value_or(EtcdAdmin::Status()).leader == leader;
  };
  if (!(leading == own ? still_leads() : admin_.is_following(leading->member, *own))) return {};
  has_twin_ = true;
  return bad_input(fmt::format(
      "another machine is running member {} of etcd under this address; if it has replaced this one, give "
      "this node another --listen, and otherwise stop it",
      ward.index()));
}

// etcd allows one learner, and each member that is out makes the rest less safe. So those go first.
Result<> Rejoiner::await_others(const EtcdMember& ward, std::size_t through, const std::vector<Seat>& seats) {
  if (std::exchange(seats_seen_, seats) != seats) seats_seen_since_ = SteadyClock::now();
  const auto waited = SteadyClock::now() - seats_seen_since_;
  const auto own = std::ranges::find(seats, ward.index(), &Seat::member);
  const auto learner = std::ranges::find(seats, true, &Seat::learner);
  const auto waiting = [] { return unavailable("an etcd member waits for another to rejoin first"); };
  if (learner != seats.end() && learner != own) {
    if (waited < patience_with_silence || (waited < patience_with_copying && admin_.seats(learner->member)))
      return waiting();
    log_.warn("etcd member {} does not finish rejoining, and must make way", learner->member);
    TW_TRY(admin_.remove(through, *learner));
    std::erase(seats_seen_, *learner);  // it has been waited for
    return waiting();
  }
  if (own == seats.end() || own->learner) return {};
  if (voters_beside(ward.index(), seats) < voters_min) return unavailable("etcd cannot spare a voter");
  if (seats.size() < admin_.everyone().size() && waited < patience_with_silence) return waiting();
  return {};
}

// It is the leader's database that a learner is sent, whatever is in it.
Result<> Rejoiner::check_leader(EtcdMember& ward, std::uint64_t leader, const std::vector<Seat>& seats) {
  const auto audit = audit_members(admin_, ward.process().data());
  TW_TRY(audit);
  const auto source = std::ranges::find(seats, leader, &Seat::id);
  if (source == seats.end() || std::ranges::count(audit->read, source->member) == 0)
    return unavailable("etcd's leader does not answer, so there is nobody to copy from");
  // The other may be slow, or beyond a cut link.
  if (audit->read.size() == 1 && voters_beside(ward.index(), seats) > 1 &&
      SteadyClock::now() - seats_seen_since_ < patience_with_comparing) {
    return unavailable("etcd's leader has not been compared with another member yet");
  }
  if (audit->passes(source->member)) return {};
  const auto sound =
      std::ranges::find_if(seats, [&](const Seat& seat) { return audit->passes(seat.member); });
  if (sound != seats.end()) TW_TRY(admin_.move_lead(source->member, *sound));
  return unavailable(fmt::format("etcd member {} is damaged, and must not be copied", source->member));
}

Result<> Rejoiner::change_seat(const EtcdMember& ward, std::size_t through, std::vector<Seat>& seats) {
  if (!admin_.first_in_quorum({through}) || admin_.seats(through).value_or(std::vector<Seat>()) != seats)
    return unavailable("etcd's members are changing");
  // Even a learner's seat is given up: the leader remembers how much it has sent there.
  if (const auto seat = std::ranges::find(seats, ward.index(), &Seat::member); seat != seats.end()) {
    TW_TRY(admin_.remove(through, *seat));
    seats.erase(seat);
  }
  TW_TRY(admin_.add_learner(through, ward.index()));
  seats.push_back({.member = ward.index(), .learner = true});
  return {};
}

}  // namespace tidewright::deploy
