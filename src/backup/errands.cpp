#include "backup/errands.hpp"

#include <fmt/format.h>

#include "backup/fetcher.hpp"
#include "backup/sender.hpp"
#include "base/wire.hpp"
#include "export/dealer.hpp"

namespace tidewright::backup {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t errand_bytes_min = 16 * MiB, errand_bytes_max = 512 * MiB, errand_shards_max = 1024;
constexpr std::uint64_t errands_each_worker = 2;
constexpr platform::Duration checked_every = 2s;

// `on_turn` tells the Scribe when the place is being waited for, since that may hang.
Result<> run(client::Client& client, const Errand& errand, bool is_on_node, const std::stop_token& stop,
             const exports::OnTurn& on_turn) {
  const Place folder(errand.folder);
  const auto at_place = [&](const auto& work) {
    on_turn(true);
    auto result = work();
    on_turn(false);
    return result;
  };
  const Result<bool> is_seen = at_place([&] { return folder.has(entry_name); });
  TW_TRY(is_seen);
  if (!*is_seen) return failure("it cannot see " + folder.root());
  Result<> copied;
  if (errand.restored_as) {
    PackReader reader(folder, false, errand.packs);
    Sender sender(client, *errand.restored_as, stop);
    const auto read = [&](std::uint64_t number, const Proof& proof) {
      return at_place([&] { return reader.take(number, proof); }).map_error([&](Error error) {
        // A node may have another copy at that path, so only the client's own reading is final.
        if (is_on_node) error.kind = Error::Kind::failure;
        return error;
      });
    };
    copied = walk(errand.shards, read, [&](std::uint64_t, SharedView chunk) {
               return sender.add(std::move(chunk));
             }).and_then([&] { return sender.finish(); });
    on_turn(true);
  } else {
    Fetcher fetcher(client, errand.shards, stop);
    PackWriter writer(folder, errand.shards.of_seeds);
    copied = walk(errand.shards, std::bind_front(&Fetcher::take, &fetcher),
                  [&](std::uint64_t number, SharedView chunk) {
                    return at_place([&] { return writer.add(number, std::move(chunk)); });
                  });
    on_turn(true);
    if (copied) copied = writer.finish();
  }
  return copied;
}

}  // namespace

exports::Scribe::ErrandRunner errand_runner(const std::filesystem::path& cluster_file,
                                            const platform::ClusterFile& cluster) {
  return [cluster_file, cluster](const exports::Part& part, const std::stop_token& stop,
                                 const exports::OnTurn& on_turn) -> Result<> {
    const std::optional<Errand> errand = wire::decode<Errand>(part.errand);
    if (!errand) return failure("it does not understand what it was asked");
    client::Client client(client::Connection::open(cluster_file, cluster));
    return run(client, *errand, true, stop, on_turn);
  };
}

std::deque<exports::BandRange> ranges_of(const std::vector<std::uint32_t>& shards, std::uint64_t shard_bytes,
                                         std::size_t workers) {
  shard_bytes = std::max<std::uint64_t>(shard_bytes, 1);
  const std::uint64_t bytes =
      std::clamp(shards.size() * shard_bytes / std::max<std::uint64_t>(workers * errands_each_worker, 1),
                 errand_bytes_min, errand_bytes_max);
  const std::uint64_t size = std::clamp<std::uint64_t>(bytes / shard_bytes, 1, errand_shards_max);
  std::deque<exports::BandRange> ranges;
  for (const std::uint32_t shard : shards) {
    if (ranges.empty() || ranges.back().end != shard || shard - ranges.back().first == size)
      ranges.push_back({shard, shard});
    ++ranges.back().end;
  }
  return ranges;
}

void Workforce::do_without_nodes(std::string_view why) {
  if (std::exchange(uses_nodes_, false))
    fmt::print(stderr, "tidewright: warning: this command copies by itself, since {}\n", why);
}

Result<> Workforce::copy(const Errand& whole, const std::vector<std::uint32_t>& shards,
                         std::uint64_t shard_bytes, const Packs* packs) {
  if (shards.empty()) return {};
  const auto errand_of = [&](exports::BandRange range) {
    Errand errand{
        whole.folder,
        whole.shards.part(static_cast<std::uint32_t>(range.first), static_cast<std::uint32_t>(range.end)),
        whole.restored_as};
    if (packs != nullptr) errand.packs = packs->of(errand.shards);
    return errand;
  };
  client::Connection& connection = client_.connection();
  platform::Instant checked_at = connection.clock().now();
  const auto check_not_deleted = [&]() -> Result<> {
    if (connection.clock().now() - checked_at < checked_every) return {};
    const auto status = client_.status(whole.restored_as.value_or(whole.shards.job));
    checked_at = connection.clock().now();
    if (!status && status.error().kind == Error::Kind::bad_input)
      return bad_input("it was deleted meanwhile");
    return {};
  };
  if (uses_nodes_) {
    const Result<membership::View> view = client_.view();
    TW_TRY(view);
    const exports::Scribes scribes = exports::Scribes::of(connection, *view, whole.shards.job);
    const Result<exports::Tally> dealt = exports::deal(
        scribes, {.task = "do it",
                  .is_of_errands = true,
                  .message = {.store = whole.folder + "/" + entry_name},
                  .parts = ranges_of(shards, shard_bytes, exports::writers_among(scribes)),
                  .complete = [&](exports::Part& part) { part.errand = wire::encode(errand_of(part.bands)); },
                  .check = check_not_deleted});
    if (dealt) return {};
    if (dealt.error().kind == Error::Kind::bad_input) return tl::unexpected(dealt.error());
    do_without_nodes(dealt.error().message);
  }
  for (const exports::BandRange range : ranges_of(shards, shard_bytes, 1)) {
    TW_TRY(check_not_deleted());
    TW_TRY(run(client_, errand_of(range), false, {}, [](bool) {}));
  }
  return {};
}

}  // namespace tidewright::backup
