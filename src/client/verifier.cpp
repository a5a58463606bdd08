#include "client/verifier.hpp"

#include <array>

#include "store/holders.hpp"

namespace tidewright::client {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t calls_max = 32;
// A holder that is still at work on a request says Busy to its repetition, which shows that it lives.
constexpr auto tick_interval = 500ms;
constexpr std::uint32_t silent_ticks_max = 10;
constexpr std::uint32_t busy_ticks_max = 600;

}  // namespace

Verifier::Verifier(platform::Clock& clock, platform::Network& network, JobId id, const job::Job& job,
                   std::map<NodeId, std::string> holders, const std::map<DiskId, std::string>& hosts)
    : StoreChannel(clock, network),
      id_(id),
      shards_(job.shards()),
      legs_(job.legs()),
      chunks_(std::size_t{shards_} * legs_),
      unasked_(std::move(holders)),
      alarm_(clock.alarm([this] { tick(); })) {
  for (const auto& [disk, host] : hosts) {
    places_[disk] = static_cast<NodeId>(holders_.members.size());
    holders_.members.push_back({.host = host, .disk = disk});
  }
  ask_more();
  alarm_->set(tick_interval);
}

Verification Verifier::result() const {
  Verification result = counts_;
  result.chunks = chunks_.size();
  for (const Chunk& chunk : chunks_) {
    result.chunks_missing += chunk.disks == 0;
    result.chunks_on_one_disk += chunk.disks == 1;
    result.chunks_that_differ += chunk.differs;
  }
  return result;
}

void Verifier::on_message(platform::Peer, store::Message message) {
  if (const auto* busy = std::get_if<store::Busy>(&message); busy != nullptr && calls_.contains(busy->id))
    calls_[busy->id].silent_ticks = 0;
  const auto* report = std::get_if<store::Verified>(&message);
  if (report == nullptr) return;
  const auto call = calls_.extract(report->id);
  if (!call) return;
  count(*report);
  if (report->next && *report->next > call.mapped().from) begin({call.mapped().address, *report->next});
  ask_more();
}

void Verifier::count(const store::Verified& report) {
  counts_.damaged_copies += report.damaged;
  const auto is_apart_from = [&](DiskId disk) {
    const auto one = places_.find(disk), other = places_.find(report.disk);
    if (one == places_.end() || other == places_.end()) return disk != report.disk;
    return store::stored_twice(holders_, std::array{one->second, other->second}, true);
  };
  for (const store::Verified::Copy& copy : report.intact) {
    if (copy.shard >= shards_ || copy.leg >= legs_) continue;
    ++counts_.intact_copies;
    Chunk& chunk = chunks_[std::size_t{copy.shard} * legs_ + copy.leg];
    if (chunk.disks == 0) chunk = {copy.fingerprint, report.disk, 1};
    if (is_apart_from(chunk.disk)) chunk.disks = 2;
    if (copy.fingerprint != chunk.fingerprint) chunk.differs = true;
  }
}

void Verifier::begin(Call call) {
  const std::uint64_t id = next_id_++;
  ask(id, calls_[id] = std::move(call));
}

void Verifier::ask(std::uint64_t id, const Call& call) {
  store::send(network_, network_.peer(call.address), store::Verify{id, call.from});
}

void Verifier::ask_more() {
  while (!unasked_.empty() && calls_.size() < calls_max) {
    const auto holder = unasked_.extract(unasked_.begin());
    begin({holder.mapped(), {id_}});
  }
}

void Verifier::tick() {
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    Call& call = entry->second;
    if (++call.silent_ticks > silent_ticks_max || ++call.ticks > busy_ticks_max) {
      counts_.silent.push_back(call.address);
      entry = calls_.erase(entry);
    } else {
      ask((entry++)->first, call);
    }
  }
  ask_more();
  alarm_->set(tick_interval);
}

}  // namespace tidewright::client
