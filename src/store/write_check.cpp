#include "store/write_check.hpp"

namespace tidewright::store {
namespace {

using namespace std::chrono_literals;

constexpr auto read_after = 250ms;  // a device's own cache may serve a read that follows the write at once
constexpr auto fault_lasts = 10s;
constexpr const char* mark_name = "garbles";
constexpr std::size_t checks_max = 1024;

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
  if (checks_.size() == 1) alarm_->set(delay);
}

void WriteCheck::read_first() {
  const Check& first = checks_.front();
  platform_.disk.uncache(first.place.file, first.place.offset, first.bytes);
  platform_.disk.read(first.place.file, first.place.offset, first.bytes, [this](const Result<Bytes>& chunk) {
    const Check& read = checks_.front();
    if (!chunk || !log_.files().contains(read.place.file)) return finish_first(Finding::unknown);
    const std::optional<ChunkHeader> header = check_chunk(*chunk);
    const bool is_intact = header && header->key == read.key && header->fingerprint == read.fingerprint;
    finish_first(is_intact ? Finding::intact : Finding::damaged);
  });
}

void WriteCheck::finish_first(Finding finding) {
  const std::function<void(Finding)> done = std::move(checks_.front().done);
  checks_.pop_front();
  if (!checks_.empty())
    alarm_->set(std::max<platform::Duration>(0s, checks_.front().due - platform_.clock.now()));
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
