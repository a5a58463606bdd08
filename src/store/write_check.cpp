#include "store/write_check.hpp"

namespace tidewright::store {
namespace {

using namespace std::chrono_literals;

constexpr auto read_after = 250ms;  // a device's own cache may serve a read that follows the write at once
constexpr auto fault_lasts = 10s;
constexpr const char* mark_name = "garbles";
constexpr std::size_t checks_max = 1024;
constexpr std::uint64_t read_bytes_max = 4 * MiB;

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
  std::uint64_t end = first.offset + checks_.front().bytes;
  std::size_t count = 1;
  for (; count < checks_.size() && end - first.offset < read_bytes_max; ++count) {
    const Check& next = checks_[count];
    if (next.place.file != first.file || next.place.offset < end || next.place.offset > end + sizeof(Mark) ||
        next.due > platform_.clock.now())
      break;
    end = next.place.offset + next.bytes;
  }
  platform_.disk.uncache(first.file, first.offset, end - first.offset);
  platform_.disk.read(
      first.file, first.offset, end - first.offset, [this, first, end, count](const Result<Bytes>& bytes) {
        for (std::size_t done = 0; done < count; ++done) {
          const Check& check = checks_.front();
          // A file that was cut short or taken away says nothing of how the disk writes.
          if (!bytes || bytes->size() < end - first.offset || !log_.files().contains(first.file)) {
            finish_first(Finding::unknown);
            continue;
          }
          const ByteView rest = ByteView(*bytes).subspan(
              std::min<std::uint64_t>(check.place.offset - first.offset, bytes->size()));
          const std::optional<ChunkHeader> header =
              check_chunk(rest.first(std::min<std::uint64_t>(check.bytes, rest.size())));
          const bool is_intact =
              header && header->key == check.key && header->fingerprint == check.fingerprint;
          finish_first(is_intact ? Finding::intact : Finding::damaged);
        }
        platform_.disk.uncache(first.file, first.offset, end - first.offset);  // the cache is for the wind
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
