#include "backup/archive.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/stored.hpp"
#include "control/seed_pieces.hpp"

namespace tidewright::backup {
namespace {

using Json = nlohmann::json;

// Raise it for a change that this version would misread, and go on reading every earlier one.
constexpr int format = 1;
constexpr std::uint64_t pack_bytes_min = 8 * MiB;  // but for the last of a walk
constexpr std::size_t reads_at_once = 4;

}  // namespace

Result<std::optional<Manifest>> read_manifest(const Place& place) try {
  const auto bytes = place.read(manifest_name);
  TW_TRY(bytes);
  if (!*bytes) return std::nullopt;
  const Json json =
      Json::parse(std::string_view(reinterpret_cast<const char*>((*bytes)->data()), (*bytes)->size()));
  if (json.at("format").get<int>() > format)
    return bad_input(place.root() + " was written by a later version of Tidewright: use that one");
  const auto manifest = json.at("jobs").get<Manifest>();
  const bool is_sound =
      std::ranges::all_of(manifest, [](auto& job) { return job_named_by(job.first).has_value(); });
  return is_sound ? std::optional(manifest) : std::nullopt;
} catch (const Json::exception&) {
  return std::nullopt;
}

Result<> write_manifest(const Place& place, const Manifest& manifest) {
  const std::string text =
      Json{{"format", format}, {"jobs", manifest}}.dump(1, ' ', false, Json::error_handler_t::replace) + "\n";
  return place.write(manifest_name, {std::as_bytes(std::span(text))});
}

std::string folder_of(const control::JobStatus& done) {
  return fmt::format("{}-{:016x}", control::job_id_text(done.id), done.results());
}

std::optional<JobId> job_named_by(const std::string& folder) {
  if (folder.size() != 33 || folder[16] != '-' || !control::parse_job_id(folder.substr(17)))
    return std::nullopt;
  return control::parse_job_id(folder.substr(0, 16));
}

Result<std::vector<std::string>> job_folders_in(const Place& place) {
  auto folders = place.folders();
  if (folders) std::erase_if(*folders, [](const std::string& name) { return !job_named_by(name); });
  return folders;
}

Shards Entry::results() const {
  Shards all{.job = status.id, .end = job.shards(), .legs = job.legs()};
  const store::Outcomes ends(outcomes, all.end);
  for (std::uint32_t shard = 0; shard < all.end && !ends.empty(); ++shard)
    all.outcomes.push_back(ends[shard]);
  return all;
}

Shards Entry::seeds() const {
  return {.job = status.id, .of_seeds = true, .end = control::seed_pieces_of(job), .legs = 1};
}

bool Entry::needs_seeds() const { return job.engine == TIDEWRIGHT_VERSION; }

Result<Entry> read_entry(const Place& place, const std::string& folder) {
  const std::string path = place.inside(folder).path_of(entry_name);
  const auto bytes = place.inside(folder).read(entry_name);
  TW_TRY(bytes);
  if (!*bytes) return bad_input(path + " is missing");
  Result<Entry> entry = stored::decode<Entry>(**bytes);
  if (!entry) return bad_input(fmt::format("{} cannot be read: {}", path, entry.error().message));
  if (folder_of(entry->status) != folder) return bad_input(path + " is that of another job");
  return entry;
}

std::string Pack::name(bool of_seeds) const {
  return fmt::format("{}-{}-{}.{}", first, end, bytes, of_seeds ? "seeds" : "results");
}

Packs::Packs(const std::map<std::string, std::uint64_t>& files, const Shards& all)
    : all_{.end = all.end, .legs = all.legs} {
  std::vector<Pack> whole;
  for (const auto& [name, size] : files) {
    Pack pack{.bytes = size};
    char* rest = nullptr;
    pack.first = std::strtoull(name.c_str(), &rest, 10);
    if (*rest == '-') pack.end = std::strtoull(rest + 1, nullptr, 10);
    if (pack.first < pack.end && name == pack.name(all.of_seeds)) whole.push_back(pack);
  }
  std::ranges::sort(whole, {}, [](const Pack& pack) { return std::pair(pack.first, ~pack.end); });
  for (const Pack& pack : whole)
    if (packs_.empty() || pack.end > packs_.back().end) packs_.push_back(pack);
}

std::vector<std::uint32_t> Packs::lacking_shards() const {
  std::vector<std::uint32_t> lacking;
  for (std::uint32_t shard = 0; shard < all_.end; ++shard) {
    std::uint64_t reached = all_.number_of(shard);
    for (const Pack& pack : of(all_.part(shard, shard + 1)))
      if (pack.first <= reached) reached = pack.end;
    if (reached < all_.number_of(shard + 1)) lacking.push_back(shard);
  }
  return lacking;
}

std::vector<Pack> Packs::of(const Shards& shards) const {
  return {std::ranges::upper_bound(packs_, shards.number_of(shards.first), {}, &Pack::end),
          std::ranges::lower_bound(packs_, shards.number_of(shards.end), {}, &Pack::first)};
}

std::uint64_t Packs::bytes() const {
  std::uint64_t sum = 0;
  for (const Pack& pack : packs_) sum += pack.bytes;
  return sum;
}

Result<> PackWriter::add(std::uint64_t number, SharedView chunk) {
  if (chunks_.empty()) pack_ = {.end = number + 1};
  pack_.first = number;
  pack_.bytes += chunk.size();
  chunks_.push_front(std::move(chunk));
  return pack_.bytes < pack_bytes_min ? Result<>() : write_pack();
}

Result<> PackWriter::write_pack() {
  return writes_.add(pack_.bytes, [this, pack = pack_, chunks = std::exchange(chunks_, {})] {
    std::vector<ByteView> pieces;
    std::ranges::transform(chunks, std::back_inserter(pieces), &SharedView::view);
    return folder_.write(pack.name(of_seeds_), pieces);
  });
}

Result<> PackWriter::finish() {
  if (!chunks_.empty()) TW_TRY(write_pack());
  return writes_.finish();
}

tl::unexpected<Error> PackReader::damaged() const {
  return bad_input(folder_.path_of(pack_.name(of_seeds_)) +
                   " is damaged; if a cluster still has the job, `backup` writes it again");
}

Result<> PackReader::open_next() {
  for (; reads_.size() < reads_at_once && !unread_.empty(); unread_.pop_back())
    reads_.emplace_back(unread_.back(), try_async([this, name = unread_.back().name(of_seeds_)] {
                          return folder_.read(name);
                        }));
  if (reads_.empty()) return bad_input(folder_.root() + " lacks some files, or they are cut short");
  pack_ = reads_.front().first;
  Result<std::optional<Bytes>> bytes = reads_.front().second.get();
  reads_.pop_front();
  TW_TRY(bytes);
  if (!*bytes) return bad_input(folder_.path_of(pack_.name(of_seeds_)) + " is missing");
  const SharedView all(std::move(**bytes));
  chunks_.clear();
  for (ByteView rest = all.view(); !rest.empty(); rest = rest.subspan(chunks_.back().size())) {
    const std::optional<store::ChunkHeader> header = store::read_header(rest);
    if (!header || header->bytes > rest.size()) return damaged();
    chunks_.push_back(all.keep(rest.first(header->bytes)));
  }
  return chunks_.size() == pack_.end - pack_.first ? Result<>() : damaged();
}

Result<SharedView> PackReader::take(std::uint64_t number, const Proof& proof) {
  while (number < pack_.first || number >= pack_.end) TW_TRY(open_next());
  const SharedView& chunk = chunks_[number - pack_.first];
  if (!proof(chunk.view())) return damaged();
  return chunk;
}

}  // namespace tidewright::backup
