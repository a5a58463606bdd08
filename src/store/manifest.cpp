#include "store/manifest.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <charconv>

#include "store/seeds.hpp"

namespace tidewright::store {
namespace {

constexpr std::uint64_t list_bytes_max = 32 * MiB;
constexpr std::uint64_t erased = ~std::uint64_t{0};  // in the place of a size
// A file that keeps growing by fits must lie still for longer and longer to get another line.
constexpr std::uint32_t prompt_lines = 8;

// It checks itself, so damage costs only the lines that it touches.
std::string line_of(std::string_view name, std::uint64_t size) {
  const std::string text = fmt::format("{} {}", name, size);
  return fmt::format("{} {:016x}", text, XXH3_64bits(text.data(), text.size()));
}

}  // namespace

bool Manifest::is_whole() const { return size_ && *size_ < list_bytes_max; }

const std::set<JobId>& Manifest::missed() const {
  if (missed_) return *missed_;
  missed_.emplace();
  for (const auto& [name, file] : files_) {
    const auto found = log_.files().find(name);
    // The last mark is never synced.
    if (file.size != erased && (found == log_.files().end() || found->second.size + sizeof(Mark) < file.size))
      missed_->insert(file.job);
  }
  return *missed_;
}

void Manifest::on_listing(const Log::Listing& listing) {
  missed_.reset();
  for (auto& [name, file] : files_) ++file.still_for;
  for (const auto& [name, file] : log_.files()) follow(name, file);
  std::erase_if(files_, [this](const auto& each) { return is_void(each.second); });
  if (calls_ > 0) return;
  const auto list = std::ranges::find(listing, log_.identity(), &platform::Disk::File::name);
  const std::uint64_t size = list == listing.end() ? 0 : list->size;
  size == size_ ? flush() : load(size);
}

void Manifest::flush() {
  write([](const File& file) {
    return file.size / 2 >= file.written || file.still_for > file.lines / prompt_lines;
  });
  if (!std::exchange(is_unsynced_, false)) return;
  ++calls_;
  disk_.sync(log_.identity(), [this](const Result<>& synced) {
    --calls_;
    if (synced) return;
    for (auto& [name, file] : files_) file.written = 0;
  });
}

void Manifest::note(JobId job) {
  for (const auto& [name, file] : log_.files())
    if (file.job == job) follow(name, file);
  write([job](const File& file) { return file.job == job; });
}

void Manifest::erase(JobId job) {
  missed_.reset();
  for (auto& [name, file] : files_)
    if (file.job == job) file.size = erased;
}

bool Manifest::is_void(const File& file) const {
  return file.written == erased || buried_.contains(file.job) || buried_.contains(seeds_id(file.job));
}

void Manifest::follow(const std::string& name, const Log::File& file) {
  if (file.barren || file.size == 0) return;
  File& known = files_.try_emplace(name, File{file.job}).first->second;
  if (file.size <= known.size) return;
  known.size = file.size;
  known.still_for = 0;
}

void Manifest::load(std::uint64_t size) {
  for (auto& [name, file] : files_) file.written = 0;
  if (size == 0) {
    size_ = 0;
    return flush();
  }
  ++calls_;
  disk_.read(log_.identity(), 0, std::min(size, list_bytes_max), [this, size](const Result<Bytes>& list) {
    --calls_;
    if (!list) return;
    size_ = size;
    take(*list);
    flush();
  });
}

void Manifest::take(ByteView list) {
  const std::string_view text(reinterpret_cast<const char*>(list.data()), list.size());
  for (std::size_t at = 0, end = 0; (end = text.find('\n', at)) != std::string_view::npos; at = end + 1) {
    const std::string_view line = text.substr(at, end - at);
    const std::string name(line.substr(0, line.find(' ')));
    const std::optional<JobId> job = name.size() < line.size() ? job_named_by(name) : std::nullopt;
    if (!job || is_void({*job})) continue;
    std::uint64_t size = 0;
    std::from_chars(line.data() + name.size() + 1, line.data() + line.size(), size);
    if (line != line_of(name, size)) continue;
    File& file = files_.try_emplace(name, File{*job}).first->second;
    file.size = std::max(file.size, size);
    file.written = std::max(file.written, size);
  }
  missed_.reset();
}

void Manifest::write(const std::function<bool(const File&)>& is_due) {
  if (log_.failing() || size_ >= list_bytes_max) return;
  std::string lines;
  for (auto& [name, file] : files_) {
    if (file.size == file.written || !is_due(file)) continue;
    lines += line_of(name, file.size) + '\n';
    file.written = file.size;
    ++file.lines;
  }
  if (lines.empty()) return;
  lines.insert(0, 1, '\n');  // the last write may have been torn
  const ByteView bytes = std::as_bytes(std::span(lines));
  if (size_) *size_ += bytes.size();  // so if this fails, the next listing has the list read again
  is_unsynced_ = true;
  ++calls_;
  disk_.append(log_.identity(), SharedView(Bytes(bytes.begin(), bytes.end())),
               [this](const Result<>&) { --calls_; });
}

}  // namespace tidewright::store
