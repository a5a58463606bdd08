#include "backup/scrub.hpp"

#include <fmt/format.h>

#include "backup/fetcher.hpp"
#include "base/arithmetic.hpp"

namespace tidewright::backup {
namespace {

std::uint32_t end_shard_of(const Pack& pack, const Shards& all) {
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(divide_up(pack.end, all.legs), all.end));
}

// The new file takes the old one's name at one stroke, so the back-up never has less than it had.
Result<> write_again(client::Client& source, const Place& folder, const Shards& all, const Pack& pack) {
  const Shards shards = all.part(static_cast<std::uint32_t>(pack.first / all.legs), end_shard_of(pack, all));
  Fetcher fetcher(source, shards, {});
  std::deque<SharedView> chunks;
  TW_TRY(walk(shards, std::bind_front(&Fetcher::take, &fetcher), [&](std::uint64_t number, SharedView chunk) {
    if (pack.first <= number && number < pack.end) chunks.push_front(std::move(chunk));
    return Result<>();
  }));
  std::vector<ByteView> pieces;
  std::ranges::transform(chunks, std::back_inserter(pieces), &SharedView::view);
  return folder.write(pack.name(all.of_seeds), pieces);
}

}  // namespace

Result<std::uint64_t> scrub(const Place& folder, const Shards& all, const Packs& packs,
                            client::Client* source) {
  std::uint64_t written = 0;
  std::set<std::uint64_t> mended;  // by their first chunks
  for (std::uint32_t end = all.end; end > 0;) {
    const Shards unproven = all.part(0, end);
    PackReader reader(folder, all.of_seeds, packs.of(unproven));
    const Result<> proven = walk(unproven, std::bind_front(&PackReader::take, &reader),
                                 [](std::uint64_t, const SharedView&) { return Result<>(); });
    if (proven) break;
    const Pack& pack = reader.last_opened();
    if (source == nullptr || !mended.insert(pack.first).second) return tl::unexpected(proven.error());
    const std::string path = folder.path_of(pack.name(all.of_seeds));
    if (const Result<> again = write_again(*source, folder, all, pack); !again)
      return failure(fmt::format("{} is damaged or unreadable, and cannot be written again: {}", path,
                                 again.error().message));
    fmt::print(stderr, "tidewright: warning: {} was damaged or unreadable, and is written again\n", path);
    written += pack.bytes;
    end = std::min(end, end_shard_of(pack, all));
  }
  return written;
}

}  // namespace tidewright::backup
