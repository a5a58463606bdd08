#include "supply/store_line.hpp"

#include <algorithm>

namespace tidewright::supply {
namespace {

constexpr std::size_t read_ranges_max = 16, streams_wanted = 128;
constexpr std::chrono::seconds silence_max{1}, borrowing_time{5};

}  // namespace

bool belongs_to(const platform::Object& object, const field::Files& files, std::uint32_t file) {
  if (file >= files.files.size() || !platform::is_url(object.path)) return false;
  const field::File& its = files.files[file];
  const std::string& whole = its.object.path;
  if (files.format == field::Format::zarr)
    return object.path.starts_with(whole.ends_with('/') ? whole : whole + '/') &&
           object.path.find("..", whole.size()) == whole.npos &&
           object.path.find('%', whole.size()) == whole.npos;
  return object.path == whole || std::ranges::count(its.joined, object.path, &platform::Object::path) > 0;
}

void StoreLine::note(const platform::Toll& toll) {
  const std::lock_guard lock(mutex_);
  gauge_.note(toll, heard_at_ = clock_.now());
  has_room_.notify_one();
}

// Requests that hang must not keep others out, so the window doubles while nothing is heard.
bool StoreLine::await_turn() {
  std::unique_lock lock(mutex_);
  if (turns_ == 0) heard_at_ = clock_.now();
  while (!has_room_.wait_for(lock, silence_max,
                             [this] { return is_joining_ || turns_ < gauge_.first_window(); })) {
    if (clock_.now() - heard_at_ < silence_max) continue;
    heard_at_ = clock_.now();
    gauge_.widen_first_window(static_cast<double>(turns_));
    has_room_.notify_all();
  }
  turns_ += is_joining_ ? 0 : 1;
  return !is_joining_;
}

void StoreLine::end_turn() {
  const std::lock_guard lock(mutex_);
  --turns_;
  has_room_.notify_one();
}

void StoreLine::note_cached() {
  const std::lock_guard lock(mutex_);
  cached_at_ = clock_.now();
  borrows_ = is_open_;
}

StoreGauge StoreLine::gauge() const {
  const std::lock_guard lock(mutex_);
  return gauge_;
}

StoreLine::Read::Read(StoreLine& line) : line_(line) {
  const std::lock_guard lock(line_.mutex_);
  ++line_.reads_;
}

StoreLine::Read::~Read() {
  const std::lock_guard lock(line_.mutex_);
  --line_.reads_;
  line_.helpers_ -= helpers_;
}

std::size_t StoreLine::Read::ranges_at_once() {
  const std::lock_guard lock(line_.mutex_);
  if (!line_.gauge_.is_far()) return 1;
  const std::size_t wanted = std::clamp<std::size_t>(streams_wanted / line_.reads_, 1, read_ranges_max) - 1;
  const std::size_t more = std::min(wanted - std::min(wanted, helpers_), streams_wanted - line_.helpers_);
  line_.helpers_ += more;
  return 1 + (helpers_ += more);
}

SharedView StoreLine::relay(Order::Range range) {
  std::unique_lock lock(mutex_);
  if (!(range.from_disk ? borrows_ : is_joining_)) return {};
  std::future outcome = orders_.emplace_back(std::make_unique<Order>(std::move(range)))->outcome();
  lock.unlock();
  return outcome.get();
}

std::vector<std::unique_ptr<Order>> StoreLine::take_orders() {
  const std::lock_guard lock(mutex_);
  const platform::Instant now = clock_.now();
  is_open_ = true;
  borrows_ = cached_at_ && now - *cached_at_ < borrowing_time;
  is_joining_ = gauge_.limits_requests(now);
  if (is_joining_) has_room_.notify_all();
  return std::exchange(orders_, {});
}

void StoreLine::close() {
  const std::lock_guard lock(mutex_);
  borrows_ = is_joining_ = is_open_ = false;
  orders_.clear();
}

}  // namespace tidewright::supply
