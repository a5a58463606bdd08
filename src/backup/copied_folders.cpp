#include "backup/copied_folders.hpp"

#include <fmt/format.h>

#include <ranges>

#include "base/stored.hpp"
#include "control/keys.hpp"
#include "deploy/opening.hpp"
#include "deploy/survey.hpp"
#include "platform/real/files.hpp"
#include "store/log.hpp"
#include "store/paper_files.hpp"
#include "store/seeds.hpp"

namespace tidewright::backup {
namespace {

namespace fs = std::filesystem;

constexpr int depth_max = 3;  // as in PLACE/nodes/0/data
constexpr std::uint64_t glance_bytes = sizeof(store::Mark) + sizeof(store::ChunkHeader),
                        search_bytes = 64 * KiB;

Result<> find_data_folders(const Place& place, int depth, std::vector<fs::path>& found) {
  const auto names = place.folders();
  TW_TRY(names);
  if (deploy::is_data_folder(place.root())) {
    found.emplace_back(place.root());
    return {};
  }
  for (const std::string& name : *names)
    if (depth < depth_max && !job_named_by(name) && name != "lost+found")
      TW_TRY(find_data_folders(place.inside(name), depth + 1, found));
  return {};
}

Result<store::DeedFile> read_deed(const fs::path& path, JobId job) {
  return platform::read_text(path).map([job](const std::string& text) {
    return store::deed_file_in(std::as_bytes(std::span(text)), job, std::nullopt);
  });
}

auto paths_of(const std::multimap<JobId, fs::path>& files, JobId id) {
  const auto [first, end] = files.equal_range(id);
  return std::ranges::subrange(first, end) | std::views::values;
}

}  // namespace

Result<std::vector<fs::path>> data_folders_in(const Place& place) {
  std::vector<fs::path> found;
  if (!place.is_in_bucket()) TW_TRY(find_data_folders(place, 0, found));
  return found;
}

Result<CopiedFolders> CopiedFolders::open(const std::vector<fs::path>& folders) {
  CopiedFolders copies;
  for (const fs::path& folder : folders) {
    for (const fs::path& file : fs::directory_iterator(folder)) {
      const std::string name = file.filename();
      if (const std::optional<std::uint32_t> format = store::format_named_by(name))
        TW_TRY(stored::check_format(*format, folder));
      if (const std::optional<JobId> job = store::deed_named_by(name))
        copies.deeds_.emplace(*job, folder / name);
      if (const std::optional<JobId> job = store::job_named_by(name))
        (name.ends_with(store::seeds_suffix) ? copies.seeds_ : copies.results_).emplace(*job, folder / name);
    }
  }
  // Notes are sealed with their cluster's id, which only a deed or the cluster file gives.
  for (const JobId job : copies.jobs()) {
    for (const fs::path& path : paths_of(copies.deeds_, job)) {
      const auto file = read_deed(path, job);
      if (!file || !file->cluster) continue;
      copies.clusters_.insert(*file->cluster);
      break;
    }
  }
  for (const store::ClusterId cluster : copies.clusters_) {
    for (const fs::path& folder : folders) {
      const Result<store::Affirmations> noted = deploy::deletions_in(folder, cluster, 0);
      noted ? store::merge(copies.deleted_, *noted)
            : void(copies.all_notes_read_ = tl::unexpected(noted.error()));
    }
  }
  return copies;
}

std::set<JobId> CopiedFolders::jobs() const {
  std::set<JobId> ids;
  for (const auto* files : {&deeds_, &results_})
    for (const auto& [id, path] : *files) ids.insert(id);
  return ids;
}

CopiedJob CopiedFolders::job(JobId id) const {
  CopiedJob found{id};
  store::Deed deed;
  std::string trouble;
  for (const fs::path& path : paths_of(deeds_, id)) {
    Result<store::DeedFile> file = read_deed(path, id);
    if (file && file->cluster && !clusters_.contains(*file->cluster))
      found.is_deleted = failure(path.string() + " could not be read at first, so run this again");
    file ? store::merge(deed, std::move(file->deed)) : void(trouble = file.error().message);
  }
  if (found.is_deleted) {
    const bool is_noted = deleted_.contains(id) && deleted_.at(id) >= deed.stamp.affirmed;
    found.is_deleted = is_noted ? Result<bool>(true) : all_notes_read_.map([] { return false; });
  }
  const auto kept = stored::decode<control::KeptRecord>(deed.record);
  const auto job = stored::decode<job::Job>(deed.definition);
  if (kept && kept->record.status.digest && job) {
    found.entry = Entry{kept->record.status, *job, kept->outcomes};
  } else if (kept && !kept->record.status.digest && trouble.empty()) {
    const control::JobStatus& status = kept->record.status;
    found.may_be_done = false;
    found.entry = failure(
        fmt::format("it is {}", kept->record.is_open() ? "unfinished" : control::name_of(status.state)));
  } else {
    found.entry = failure(!trouble.empty() ? trouble
                                           : "no folder has an intact file " + store::deed_name(id) +
                                                 " with its definition and state");
  }
  return found;
}

// Damage costs only the chunks that it touches: the next header is searched for.
void CopiedFolders::Chunks::add_file(const fs::path& file) {
  std::error_code error;
  const std::uint64_t size = fs::file_size(file, error);
  if (error) trouble_ = fmt::format("cannot read {}: {}", file.string(), error.message());
  const ByteView signature = bytes_of(store::ChunkHeader::signature);
  std::uint64_t wanted = glance_bytes;
  for (std::uint64_t at = 0; !error && at + sizeof(store::ChunkHeader) <= size;) {
    const Result<Bytes> bytes = platform::read_part(file, at, std::min(wanted, size - at));
    wanted = search_bytes;
    if (!bytes) {
      trouble_ = bytes.error().message;
      at += search_bytes;
      continue;
    }
    const std::size_t last = bytes->size() - sizeof(store::ChunkHeader);  // place where a header fits
    const auto place =
        static_cast<std::size_t>(std::ranges::search(*bytes, signature).begin() - bytes->begin());
    const auto header = store::read_header(ByteView(*bytes).subspan(place));
    if (!header || at + place + header->bytes > size) {
      at += std::min(place, last) + 1;
      continue;
    }
    const store::ChunkKey key = header->key;
    if (key.shard < all_.end && key.leg < all_.legs)
      copies_.push_back({all_.number_of(key.shard, key.leg), at + place,
                         static_cast<std::uint32_t>(files_.size()), header->bytes});
    at += place + header->bytes;
    wanted = glance_bytes;
  }
  files_.push_back(file);
}

CopiedFolders::Chunks CopiedFolders::chunks_of(const Shards& all) const {
  Chunks chunks;
  chunks.all_ = {all.job, all.of_seeds, 0, all.end, all.legs};
  for (const fs::path& file : paths_of(all.of_seeds ? seeds_ : results_, all.key_of(0).job))
    chunks.add_file(file);
  std::ranges::stable_sort(chunks.copies_, {}, &Chunks::Copy::number);
  return chunks;
}

Result<> CopiedFolders::Chunks::check_has_all() const {
  std::uint64_t next = 0;
  for (const Copy& copy : copies_) next += copy.number == next ? 1 : 0;
  return next == all_.number_of(all_.end) ? Result<>() : lacking(trouble_);
}

tl::unexpected<Error> CopiedFolders::Chunks::lacking(const std::string& trouble) const {
  return bad_input(fmt::format(
      "some of its {} are intact in none of the folders; {}", all_.of_seeds ? "seeds" : "results",
      trouble.empty() ? "one may be missing, or have been copied before the job was done" : trouble));
}

Result<SharedView> CopiedFolders::Chunks::take(std::uint64_t number, const Proof& proof) const {
  std::string trouble = trouble_;
  for (const Copy& copy : std::ranges::equal_range(copies_, number, {}, &Copy::number)) {
    Result<Bytes> bytes = platform::read_part(files_[copy.file], copy.offset, copy.bytes);
    if (bytes && proof(*bytes)) return SharedView(std::move(*bytes));
    if (!bytes) trouble = bytes.error().message;
  }
  return lacking(trouble);
}

}  // namespace tidewright::backup
