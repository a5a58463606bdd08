#include "store/checker.hpp"

namespace tidewright::store {
namespace {

// A smaller chunk is checked in less time than it takes to wake a thread.
constexpr std::size_t handed_over_bytes_min = 128 * KiB;

bool is_intact(const Ticket& ticket, const SharedView& chunk) {
  const std::optional<ChunkHeader> header = check_chunk(chunk.view());
  return header && header->key == ticket.key && header->fingerprint == ticket.fingerprint;
}

}  // namespace

void Checker::check(const Ticket& ticket, const SharedView& chunk, std::function<void(SharedView)> intact) {
  if (chunk.size() < handed_over_bytes_min || bytes_ >= bytes_max_) {
    if (is_intact(ticket, chunk)) intact(chunk);
    return;
  }
  bytes_ += chunk.size();
  const auto passed = std::make_shared<bool>();
  background_.run([passed, chunk, ticket] { *passed = is_intact(ticket, chunk); },
                  [this, passed, chunk, entry = keys_.insert(ticket.key), intact = std::move(intact)] {
                    bytes_ -= chunk.size();
                    keys_.erase(entry);
                    if (*passed) intact(chunk);
                  });
}

}  // namespace tidewright::store
