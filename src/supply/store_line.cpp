#include "supply/store_line.hpp"

#include <algorithm>

namespace tidewright::supply {
namespace {

constexpr std::size_t read_ranges_max = 16;
// Ranges that are relayed take no connection, and can be joined only if they are all known.
constexpr std::size_t streams_wanted = 128, relayed_ranges_wanted = 1024;

}  // namespace

bool belongs_to(const platform::Object& object, const field::Files& files, std::uint32_t file) {
  if (file >= files.files.size() || !platform::is_url(object.path)) return false;
  const field::File& its = files.files[file];
  const std::string& whole = its.object.path;
  if (files.format == field::Format::zarr)
    return object.path.starts_with(whole.ends_with('/') ? whole : whole + '/') &&
           object.path.find("..", whole.size()) == whole.npos && object.path.find('%', whole.size()) == whole.npos;
  return object.path == whole || std::ranges::count(its.joined, object.path, &platform::Object::path) > 0;
}

void StoreLine::note(const platform::Toll& toll) {
  const std::lock_guard lock(mutex_);
  gauge_.note(toll, clock_.now());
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
  const std::size_t all = line_.is_relaying_ ? relayed_ranges_wanted : line_.gauge_.is_far() ? streams_wanted : 0;
  const std::size_t wanted = std::clamp<std::size_t>(all / line_.reads_, 1, read_ranges_max) - 1;
  const std::size_t more = std::min(wanted - std::min(wanted, helpers_), all - std::min(all, line_.helpers_));
  line_.helpers_ += more;
  return 1 + (helpers_ += more);
}

SharedView StoreLine::relay(Order::Range range) {
  std::unique_lock lock(mutex_);
  if (!is_relaying_) return {};
  std::future outcome = orders_.emplace_back(std::make_unique<Order>(std::move(range)))->outcome();
  lock.unlock();
  return outcome.get();
}

std::vector<std::unique_ptr<Order>> StoreLine::take_orders(bool wants_more) {
  const std::lock_guard lock(mutex_);
  is_relaying_ = wants_more;
  return std::exchange(orders_, {});
}

}  // namespace tidewright::supply
