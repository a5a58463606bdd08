#include "store/server.hpp"

namespace tidewright::store {
namespace {

constexpr std::size_t reply_bytes_max = 2 * MiB;  // unless one leg is larger
constexpr std::size_t reading_bytes_max = 8 * MiB;
constexpr std::size_t queued_bytes_max = 4 * MiB;
constexpr std::size_t read_cost_bytes_min = 4 * KiB;
constexpr std::size_t first_reads = 8;
constexpr std::chrono::milliseconds quick{100};
constexpr std::size_t held_max = 4096;
constexpr std::chrono::milliseconds retry_period{10},
    held_for{4000};  // by then its asker has nearly given up
constexpr std::size_t verified_bytes_each_reply = 8 * MiB;

}  // namespace

bool Server::swamped(platform::Peer peer) const {
  return reading_bytes_ >= reading_bytes_max || network_.queued_bytes(peer) >= queued_bytes_max;
}

void Server::serve(platform::Peer from, const Fetch& request) {
  const Entry* entry = shelf_.readable(request.key);
  if (entry == nullptr) return void(send(network_, from, Fetched{request.key}));
  if (swamped(from))
    return request.id == 0 ? hold(from, request.key) : void(send(network_, from, Busy{request.id}));
  const std::size_t bytes = entry->bytes;
  reading_bytes_ += bytes;
  shelf_.read(request.key, [this, from, bytes, key = request.key](std::optional<Bytes> chunk) {
    reading_bytes_ -= bytes;
    if (!chunk) return void(send(network_, from, Fetched{key}));
    network_.send_pieces(from, platform::Channel::store, wire::encode(Message{Fetched{key}}),
                         {SharedView(std::move(*chunk))});
  });
}

// The new homes of a lost node's shards all ask its few partners at once, and ask only three times.
void Server::hold(platform::Peer from, ChunkKey key) {
  if (held_.size() < held_max) held_[{from, key}] = clock_.now();
  if (!retry_->is_set()) retry_->set(retry_period);
}

void Server::serve_held() {
  std::erase_if(held_, [this](const auto& entry) {
    const auto [from, key] = entry.first;
    if (clock_.now() - entry.second > held_for) return true;
    if (swamped(from)) return false;
    serve(from, Fetch{key});
    return true;
  });
  if (!held_.empty()) retry_->set(retry_period);
}

void Server::serve(platform::Peer from, const ReadSlices& request) {
  if (swamped(from)) return void(send(network_, from, Busy{request.id}));
  read_more(std::make_shared<Reading>(Reading{from, request, {request.id, request.first_leg}, clock_.now()}));
}

// In growing rounds, so that a slow disk soon answers with what it has, and is not asked for all of it again.
void Server::read_more(const std::shared_ptr<Reading>& reading) {
  const ReadSlices& request = reading->request;
  const std::size_t reads_max = std::max(first_reads, 7 * reading->reply.legs.size());
  const ChunkKey end = {request.job, request.shard, request.end_leg};
  const std::uint32_t first_leg = std::exchange(reading->reply.end_leg, request.end_leg);
  for (const auto* held = shelf_.readable_from({request.job, request.shard, first_leg});
       held != nullptr && held->first < end;
       held = shelf_.readable_from({request.job, request.shard, held->first.leg + 1})) {
    const std::vector<std::uint32_t>& offsets = held->second.slice_offsets;
    if (request.first_slice > request.end_slice || request.end_slice >= offsets.size()) continue;
    const auto bytes =
        std::max<std::size_t>(offsets[request.end_slice] - offsets[request.first_slice], read_cost_bytes_min);
    if ((reading->bytes > 0 && reading->bytes + bytes > reply_bytes_max) || reading->legs_left == reads_max ||
        (reading->bytes > 0 && reading_bytes_ >= reading_bytes_max + reply_bytes_max)) {
      reading->reply.end_leg = held->first.leg;
      break;
    }
    reading->bytes += bytes;
    reading_bytes_ += bytes;
    if (request.first_slice == request.end_slice) {
      reading->reply.legs.push_back(Slices::Leg::of(held->first, held->second));
      continue;
    }
    ++reading->legs_left;
    shelf_.read_slices(held->first, request.first_slice, request.end_slice,
                       [this, reading](std::optional<Slices::Leg> leg) {
                         if (leg) reading->reply.legs.push_back(std::move(*leg));
                         if (--reading->legs_left > 0) return;
                         clock_.now() - reading->began_at < quick ? read_more(reading) : answer(*reading);
                       });
  }
  if (reading->legs_left == 0) answer(*reading);
}

void Server::answer(Reading& reading) {
  reading_bytes_ -= reading.bytes;
  send(network_, reading.from, std::move(reading.reply));
}

void Server::serve(platform::Peer from, const Verify& request, platform::Duration stalled_for) {
  // The reads of one file may hang while the disk answers others.
  if (verifying_) stalled_for = std::max(stalled_for, clock_.now() - verified_at_);
  const Busy busy{request.id, stalled_for / std::chrono::seconds(1)};
  if (verifying_ || !shelf_.checked()) return void(send(network_, from, busy));
  verifying_ = true;
  verified_at_ = clock_.now();
  const JobId job = request.from.job;
  // What is found from now on is this verification's, even if the shelf is the first to read it.
  if (std::exchange(put_off_, {}) != std::pair(from, job) && request.from == ChunkKey{job})
    shelf_.take_losses(job);
  shelf_.audit([this, from, request, job, busy] {
    if (shelf_.has_unseen_file(job)) {
      verifying_ = false;
      put_off_ = {from, job};
      return void(send(network_, from, busy));
    }
    Verified report{.id = request.id, .disk = *shelf_.log().disk()};
    // All leave the cache before the first is read: small chunks share pages, which are then read once.
    std::deque<ChunkKey> keys;
    const auto* held = shelf_.synced_from(request.from);
    const auto more = [&] { return held != nullptr && held->first.job == job; };
    for (std::size_t bytes = 0; more() && bytes < verified_bytes_each_reply;
         held = shelf_.synced_from({job, held->first.shard, held->first.leg + 1})) {
      bytes += std::max<std::size_t>(held->second.bytes, 8 * read_cost_bytes_min);
      keys.push_back(held->first);
      shelf_.uncache(held->first);
    }
    if (more()) report.next = held->first;
    verify_next(from, job, std::move(keys), std::move(report));
  });
}

void Server::verify_next(platform::Peer to, JobId job, std::deque<ChunkKey> keys, Verified report) {
  verified_at_ = clock_.now();
  // One that has gone meanwhile was deleted, or found damaged by another reader.
  while (!keys.empty() && !shelf_.is_synced(keys.front())) keys.pop_front();
  if (keys.empty()) {
    verifying_ = false;
    report.damaged = shelf_.take_losses(job);
    return void(send(network_, to, std::move(report)));
  }
  const ChunkKey key = keys.front();
  keys.pop_front();
  shelf_.read(key, [this, to, job, key, keys = std::move(keys),
                    report = std::move(report)](std::optional<Bytes> chunk) mutable {
    if (chunk) {
      const auto header = load<ChunkHeader>(chunk->data());
      report.intact.push_back({key.shard, key.leg, header.fingerprint, outcome_of(key.shard, header.tally)});
    }
    verify_next(to, job, std::move(keys), std::move(report));
  });
}

}  // namespace tidewright::store
