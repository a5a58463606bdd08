#include "store/index_files.hpp"

#include <algorithm>

#include "base/stored.hpp"
#include "base/wire.hpp"

namespace tidewright::store {
namespace {

constexpr std::uint64_t log_bytes_min = MiB;  // a smaller one is scanned with one read
constexpr std::size_t page_bytes_wanted = 256 * KiB, page_bytes_max = 16 * MiB;
constexpr std::string_view suffix = ".index";

struct Row {
  ChunkKey key;
  Entry entry;

  void serialize(auto& archive) {
    archive(key, entry.place.offset, entry.fingerprint, entry.tally, entry.bytes, entry.slice_offsets,
            entry.before);
  }
};

// In the file it is sealed, and follows its length. Another layout needs another `suffix`.
struct Page {
  std::vector<Row> rows;
  std::uint64_t covered = 0;  // by this page and those before it

  void serialize(auto& archive) { archive(rows, covered); }
};

std::string index_of(const std::string& log) { return log.substr(0, log.rfind('.')).append(suffix); }

// Nothing unless that is the name of an index. Empty if it has no log.
std::optional<std::string> log_of(const std::string& name, const Log& log) {
  if (!name.ends_with(suffix)) return std::nullopt;
  const std::string stem = name.substr(0, name.size() - suffix.size());
  if (!job_named_by(stem + ".chunks")) return std::nullopt;
  const auto file = log.files().lower_bound(stem);
  return file != log.files().end() && index_of(file->first) == name ? file->first : "";
}

bool fits(const Row& row, const Log::File& file) {
  const Entry& entry = row.entry;
  return row.key.job == file.job && entry.bytes <= file.size &&
         entry.place.offset <= file.size - entry.bytes && !entry.slice_offsets.empty() &&
         std::ranges::is_sorted(entry.slice_offsets) && entry.slice_offsets.back() <= entry.bytes;
}

}  // namespace

void IndexFiles::load(const Log::Listing& listing, std::function<void(Findings::Chunks)> found,
                      std::function<void()> done) {
  found_ = std::move(found);
  loaded_ = std::move(done);
  for (const auto& [name, size, edition] : listing) {
    if (const std::optional<std::string> log = log_of(name, log_); log && log_.files().contains(*log)) {
      unloaded_.push_back({*log, size});
      indexes_[*log].exists = true;
    }
  }
  load_page(0);
}

void IndexFiles::load_page(std::uint64_t offset) {
  if (unloaded_.empty()) return loaded_();
  const std::string name = index_of(unloaded_.back().name);
  disk_.read(name, offset, sizeof(std::uint32_t), [this, name, offset](const Result<Bytes>& front) {
    const bool is_whole = front && front->size() == sizeof(std::uint32_t);
    const std::size_t length = is_whole ? tidewright::load<std::uint32_t>(front->data()) : 0;
    if (length == 0 || length > page_bytes_max) return take_page(0, Bytes());
    const std::uint64_t begin = offset + sizeof(std::uint32_t);
    disk_.read(name, begin, length, std::bind_front(&IndexFiles::take_page, this, begin + length));
  });
}

void IndexFiles::take_page(std::uint64_t end, const Result<Bytes>& bytes) {
  const auto [log, index_size, edition] = unloaded_.back();
  const Result<ByteView> content = bytes.and_then(stored::unwrap);
  const auto file = log_.files().find(log);
  std::optional<Page> page =
      content && file != log_.files().end() ? wire::decode<Page>(*content) : std::nullopt;
  if (page) {
    Findings::Chunks chunks;
    for (Row& row : page->rows) {
      row.entry.place.file = log;
      if (fits(row, file->second)) chunks.emplace_back(row.key, std::move(row.entry));
    }
    indexes_[log].covered = page->covered;
    found_(std::move(chunks));
    if (end < index_size) return load_page(end);
  }
  indexes_[log].is_sound = page.has_value();
  unloaded_.pop_back();
  load_page(0);
}

bool IndexFiles::covers(const std::string& log) const {
  return indexes_.contains(log) && indexes_.at(log).covered >= log_.files().at(log).size;
}

void IndexFiles::update(const Log::Listing& listing) {
  if (writing_) return;
  std::erase_if(indexes_, [this](const auto& index) { return !log_.files().contains(index.first); });
  std::set<std::string> listed;
  for (const auto& [name, size, edition] : listing) {
    const std::optional<std::string> log = log_of(name, log_);
    if (log && indexes_.contains(*log) && indexes_.at(*log).exists)
      listed.insert(*log);
    else if (log)
      disk_.remove(name, [](const Result<>&) {});
  }
  for (const auto& [log, file] : log_.files()) {
    if (file.size < log_bytes_min) continue;
    Index& index = indexes_[log];
    if (!index.is_sound || !listed.contains(log)) remove(log, index);
    // What was there at the last call has been scanned by now. A log that grows steadily gets every third
    // call.
    const std::uint64_t known = std::min(std::exchange(index.last_size, file.size), file.size);
    if (known > index.covered && 2 * (known - index.covered) > 3 * (file.size - known))
      unwritten_.push_back({log, known});
  }
  write_next();
}

void IndexFiles::write_next() {
  if (!log_.fault(page_bytes_wanted).empty()) unwritten_.clear();
  while (!unwritten_.empty() && !log_.files().contains(unwritten_.back().name)) unwritten_.pop_back();
  writing_ = !unwritten_.empty();
  if (!writing_) return;
  const auto [log, size, edition] = std::move(unwritten_.back());
  unwritten_.pop_back();
  write_page(log, size, {log_.files().at(log).job});
}

void IndexFiles::write_page(const std::string& log, std::uint64_t size, ChunkKey from) {
  if (!log_.files().contains(log)) return write_next();
  Index& index = indexes_.at(log);
  Page page;
  auto held = inventory_.entries().lower_bound(from);
  const auto is_more = [&] { return held != inventory_.entries().end() && held->first.job == from.job; };
  for (std::size_t bytes = 0; is_more() && bytes < page_bytes_wanted; ++held) {
    const Entry& entry = held->second;
    if (entry.place.offset < index.covered || entry.place.offset >= size || entry.place.file != log) continue;
    page.rows.push_back({held->first, entry});
    bytes += sizeof(Row) + entry.slice_offsets.size() * sizeof(std::uint32_t);
  }
  const std::optional<ChunkKey> next = is_more() ? std::optional(held->first) : std::nullopt;
  if (!next) index.covered = size;
  page.covered = index.covered;
  index.exists = true;

  const Bytes sealed = stored::wrap(wire::encode(page));
  Bytes bytes;
  append(bytes, bytes_of(static_cast<std::uint32_t>(sealed.size())));
  append(bytes, sealed);
  disk_.append(
      index_of(log), SharedView(std::move(bytes)), [this, log, size, next](const Result<>& appended) {
        if (appended && next) return write_page(log, size, *next);
        if (!log_.files().contains(log)) return write_next();
        disk_.sync(index_of(log), [this, log, is_whole = appended.has_value()](const Result<>& synced) {
          if (!is_whole || !synced) remove(log, indexes_.at(log));
          write_next();
        });
      });
}

void IndexFiles::erase(JobId job) {
  for (auto& [log, index] : indexes_) {
    const auto file = log_.files().find(log);
    if (file != log_.files().end() && file->second.job == job) remove(log, index);
  }
}

void IndexFiles::remove(const std::string& log, Index& index) {
  if (index.exists) disk_.remove(index_of(log), [](const Result<>&) {});
  index = {.last_size = index.last_size};
}

}  // namespace tidewright::store
