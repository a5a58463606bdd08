#include "store/checker.hpp"

#include "base/delta_packing.hpp"
#include "job/plan.hpp"

namespace tidewright::store {
namespace {

// A smaller chunk is checked in less time than it takes to wake a thread.
constexpr std::size_t handed_over_bytes_min = 128 * KiB;

std::optional<SharedView> intact_chunk(const Ticket& ticket, const SharedView& sent) {
  SharedView chunk = sent;
  if (sent.size() < ticket.bytes) {
    if (ticket.bytes > std::min<std::size_t>(job::chunk_bytes_max, unpacked_bytes_max(sent.view())))
      return std::nullopt;
    auto buffer = std::make_shared_for_overwrite<std::byte[]>(ticket.bytes);
    const std::span whole(buffer.get(), ticket.bytes);
    if (!unpack_deltas(sent.view(), whole)) return std::nullopt;
    chunk = {std::move(buffer), whole};
  }
  const std::optional<ChunkHeader> header = check_chunk(chunk.view());
  if (!header || header->key != ticket.key || header->fingerprint != ticket.fingerprint) return std::nullopt;
  return chunk;
}

}  // namespace

void Checker::check(const Ticket& ticket, const SharedView& sent, std::function<void(SharedView)> intact) {
  const std::size_t bytes = std::max<std::size_t>(ticket.bytes, sent.size());
  if (bytes < handed_over_bytes_min || bytes_ >= bytes_max_) {
    if (std::optional<SharedView> chunk = intact_chunk(ticket, sent)) intact(std::move(*chunk));
    return;
  }
  bytes_ += bytes;
  const auto chunk = std::make_shared<std::optional<SharedView>>(sent);
  background_.run([chunk, ticket] { *chunk = intact_chunk(ticket, chunk->value()); },
                  [this, chunk, entry = keys_.insert(ticket.key), bytes, intact = std::move(intact)] {
                    bytes_ -= bytes;
                    keys_.erase(entry);
                    if (*chunk) intact(std::move(**chunk));
                  });
}

}  // namespace tidewright::store
