#include "store/write_check.hpp"

namespace tidewright::store {
namespace {

using namespace std::chrono_literals;

constexpr auto read_after = 250ms;  // a device's own cache may serve a read that follows the write at once
constexpr auto fault_lasts = 10s;
constexpr const char* mark_name = "garbles";
constexpr std::size_t checks_max = 1024;
// Unless one chunk has more. The heap gives blocks of 5 MiB back at once, so each would be of fresh pages.
constexpr std::uint64_t read_bytes_max = 4 * MiB;

// A chunk of one read. The thread that reads sets its finding.
struct Expected {
  std::uint64_t offset = 0, bytes = 0;
  ChunkKey key;
  std::uint64_t fingerprint = 0;
  WriteCheck::Finding finding = WriteCheck::Finding::unknown;
};

}  // namespace

WriteCheck::WriteCheck(platform::Platform platform, const Log& log, std::function<void()> on_garbling)
    : platform_(platform),
      log_(log),
      on_garbling_(std::move(on_garbling)),
      alarm_(platform.clock.alarm([this] { read_first(); })) {}

void WriteCheck::note_listing(const Log::Listing& listing) {
  for (const auto& [name, size, edition] : listing) has_seen_damage_ |= name == mark_name;
}

bool WriteCheck::is_full() const { return checks_.size() >= checks_max; }

std::string WriteCheck::fault() const {
  return failed_at_ && platform_.clock.now() < *failed_at_ + fault_lasts
             ? "its disk is failing: it damages what is written"
             : "";
}

void WriteCheck::check(ChunkKey key, const Entry& entry, std::function<void(Finding)> done) {
  const platform::Duration delay = has_seen_damage_ ? platform::Duration(read_after) : 0s;
  checks_.push_back(
      {platform_.clock.now() + delay, key, entry.place, entry.bytes, entry.fingerprint, std::move(done)});
  if (checks_.size() == 1) schedule();
}

void WriteCheck::schedule() {
  if (checks_.empty() || is_reading_) return;
  alarm_->set(std::max<platform::Duration>(0s, checks_.front().due - platform_.clock.now()));
}

// Chunks that were synced together lie end to end, so one read serves them all.
void WriteCheck::read_first() {
  is_reading_ = true;
  const Place first = checks_.front().place;
  const auto batch = std::make_shared<std::vector<Expected>>();
  std::uint64_t end = first.offset;
  for (const Check& next : checks_) {
    const std::uint64_t its_end = next.place.offset + next.bytes;
    if (!batch->empty() &&
        (next.place.file != first.file || next.place.offset < end || next.place.offset > end + sizeof(Mark) ||
         next.due > platform_.clock.now() || its_end - first.offset > read_bytes_max))
      break;
    batch->push_back({next.place.offset - first.offset, next.bytes, next.key, next.fingerprint});
    end = its_end;
  }
  // A file that was cut short or taken away says nothing of how the disk writes.
  const auto look = [batch, size = end - first.offset](ByteView bytes) {
    if (bytes.size() < size) return;
    for (Expected& chunk : *batch) {
      const std::optional<ChunkHeader> header = check_chunk(bytes.subspan(chunk.offset, chunk.bytes));
      const bool is_intact = header && header->key == chunk.key && header->fingerprint == chunk.fingerprint;
      chunk.finding = is_intact ? Finding::intact : Finding::damaged;
    }
  };
  platform_.disk.inspect(
      first.file, first.offset, end - first.offset, look,
      [this, batch, name = first.file](const Result<>& read) {
        for (const Expected& chunk : *batch)
          finish_first(read && log_.files().contains(name) ? chunk.finding : Finding::unknown);
        is_reading_ = false;
        schedule();
      });
}

void WriteCheck::finish_first(Finding finding) {
  const std::function<void(Finding)> done = std::move(checks_.front().done);
  checks_.pop_front();
  has_seen_damage_ |= finding == Finding::damaged;
  if (finding == Finding::damaged && !std::exchange(failed_at_, platform_.clock.now())) {
    platform_.log.warn("store: its disk damaged a new chunk");
    platform_.disk.append(mark_name, SharedView(Bytes(1, std::byte{'\n'})), [](const Result<>&) {});
    platform_.disk.sync(mark_name, [](const Result<>&) {});
    on_garbling_();
  }
  done(finding);
}

}  // namespace tidewright::store
