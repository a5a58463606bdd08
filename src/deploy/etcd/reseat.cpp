#include "deploy/etcd/reseat.hpp"

#include <random>
#include <set>

namespace tidewright::deploy {
namespace {

using namespace std::chrono_literals;
using Kind = SeatChange::Kind;

constexpr auto patience_with_the_third = 8s;

std::vector<Seat> voters_in(std::vector<Seat> seats) {
  std::erase_if(seats, [](const Seat& seat) { return seat.learner; });
  return seats;
}

bool votes(std::size_t member, const Testimony& testimony) {
  return std::ranges::count(voters_in(testimony.seats), member, &Seat::member) > 0;
}

std::uint64_t draw_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

}  // namespace

Result<> Reseater::tend(EtcdMember& ward, std::size_t partner, const Sighting& its) {
  const auto now = std::chrono::steady_clock::now();
  if (!ward.is_trusted() || !its.trusted) {
    forget();
    return {};
  }
  if (!alone_since_) alone_since_ = now;
  if (now - *alone_since_ < patience_with_the_third) return {};
  if (its.testimony && votes(ward.index(), *its.testimony)) return follow(ward, its);
  ward.note_testimony(testify(ward));
  const Sighting own = ward.sighting();
  if (!has_all_of(own, its) || votes(partner, *own.testimony)) return {};
  const Result<> reseated = reseat(ward, partner, *own.testimony);
  if (!reseated) forget();
  if (!ward.process().running()) TW_TRY(ward.start_on_own_disk());
  return reseated;
}

// A member tells the seats as far as it has replayed its log, so the rest of that must add no voter.
std::optional<Testimony> Reseater::testify(EtcdMember& ward) {
  if (!ward.process().running()) return std::nullopt;
  const auto seats = admin_.seats(ward.index());
  if (!seats) return std::nullopt;
  const std::vector<Seat> voters = voters_in(*seats);
  if (voters.size() != 2 || std::ranges::count(voters, Seat{ward.owner().seat, ward.index()}) == 0)
    return std::nullopt;
  const auto history = read_seat_history(ward.process().data());
  if (!history) return std::nullopt;
  std::set<std::uint64_t> learners, further_voters;
  for (const Seat& seat : *seats) {
    if (seat.learner) learners.insert(seat.id);
  }
  for (const SeatChange& change : history->changes) {
    if (change.kind == Kind::learner) learners.insert(change.seat);
    if (change.kind == Kind::removal) further_voters.erase(change.seat);
    if (change.kind != Kind::voter) continue;
    learners.erase(change.seat);
    if (std::ranges::count(voters, change.seat, &Seat::id) == 0) further_voters.insert(change.seat);
  }
  if (!further_voters.empty()) return std::nullopt;
  return Testimony{*seats, history->last_from_a_leader, {learners.begin(), learners.end()}};
}

// On a copy, so that its data stays as it was if this is cut short.
Result<> Reseater::reseat(EtcdMember& ward, std::size_t partner, const Testimony& testimony) {
  TW_TRY(ward.stop());
  const std::filesystem::path data = ward.process().data();
  const auto history = read_seat_history(data);
  TW_TRY(history);
  if (history->last_from_a_leader != testimony.log) return unavailable("etcd's log has grown");
  const LogOwner old = ward.owner(), next{draw_id(), old.founding};
  std::set<std::uint64_t> others(testimony.learners.begin(), testimony.learners.end());
  for (const Seat& seat : testimony.seats) others.insert(seat.id);
  for (const SeatChange& change : history->changes) {
    if (change.kind == Kind::removal) others.erase(change.seat);
  }
  others.erase(old.seat);
  // There must always be a voter, and never two seats with one address.
  std::vector<SeatChange> changes;
  changes.reserve(others.size() + 3);
  for (const std::uint64_t seat : others) changes.push_back({Kind::removal, seat});
  changes.push_back({Kind::voter, draw_id(), ward.peer_url_of(partner)});
  changes.push_back({Kind::removal, old.seat});
  changes.push_back({Kind::voter, next.seat, ward.peer_url_of(ward.index())});

  TW_TRY(ward.prepare_to_copy(old.founding, as_database_bytes(bytes_to_copy(data))));
  log_.warn("etcd member {} holds all that was acknowledged, and goes on with member {}, which was rejoining",
            ward.index(), partner);
  return ward.take_copy(next, history->end_after(changes.size()), [&](const std::filesystem::path& copy) {
    return copy_data(ward.old_data(), copy).and_then([&] { return decree_seat_changes(copy, changes); });
  });
}

Result<> Reseater::follow(EtcdMember& ward, const Sighting& survivor) {
  const std::vector<Seat>& seats = survivor.testimony->seats;
  Sighting own = ward.sighting();
  if (std::ranges::count(seats, own.seat, &Seat::id) > 0 && !own.damaged)
    return own.running || own.resting ? Result<>() : ward.start_on_own_disk();
  if (own.greeting || !has_all_of(survivor, own)) return {};
  if (own.running) return ward.stop();  // and its log is then compared again
  TW_TRY(ward.prepare_to_copy(survivor.founding, database_bytes_in(ward.process().data())));
  log_.info("etcd member {} starts blank, to be filled by the only voter that is left", ward.index());
  return ward.start_blank(seats);
}

}  // namespace tidewright::deploy
