#include "store/drain_notes.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <sstream>
#include <utility>

namespace tidewright::store {
namespace {

// It checks itself, so damage costs only the lines that it touches.
std::string line_of(const std::string& address, Drain drain, ClusterId cluster) {
  const std::string text =
      fmt::format("{} {} {}", address, drain.is_on ? "draining" : "serving", drain.serial);
  return fmt::format("{} {:016x}", text, XXH3_64bits_withSeed(text.data(), text.size(), cluster));
}

}  // namespace

Bytes drain_lines(const Drains& drains, ClusterId cluster) {
  std::string text = "\n";  // the last write may have been torn
  for (const auto& [address, drain] : drains) text += line_of(address, drain, cluster) + '\n';
  const ByteView bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

Drains drains_in(ByteView bytes, ClusterId cluster) {
  std::istringstream lines(std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size()));
  Drains drains;
  for (std::string line; std::getline(lines, line);) {
    std::string address, service;
    Drain drain;
    std::istringstream(line) >> address >> service >> drain.serial;
    drain.is_on = service == "draining";
    if (line == line_of(address, drain, cluster)) merge(drains, {{address, drain}});
  }
  return drains;
}

Drains merge(Drains& drains, const Drains& more) {
  Drains news;
  for (const auto& [address, drain] : more)
    if (drain.serial > drains[address].serial) news[address] = drains[address] = drain;
  return news;
}

std::uint64_t sum_of_serials(const membership::View& view) {
  std::uint64_t sum = 0;
  for (const membership::Member& member : view.members) sum += member.service_serial;
  return sum;
}

void DrainNotes::set_view(std::shared_ptr<const membership::View> view) {
  view_ = std::move(view);
  if (loaded_) compare();
}

void DrainNotes::on_listing(const std::vector<platform::Disk::File>& listing) {
  if (busy_) return;
  if (std::ranges::count(listing, drains_name, &platform::Disk::File::name) == 0) return take({});
  busy_ = true;
  disk_.uncache(drains_name, 0, platform::Disk::unshared_bytes_max);
  disk_.read(drains_name, 0, platform::Disk::unshared_bytes_max, [this](const Result<Bytes>& file) {
    busy_ = false;
    // A file that cannot be read must not grow with every listing.
    take(file ? *file : drain_lines(drains_, cluster_));
  });
}

void DrainNotes::take(ByteView file) {
  Drains found = drains_in(file, cluster_);
  merge(drains_, found);
  merge(unwritten_, merge(found, drains_));
  if (!std::exchange(loaded_, true)) changed_();
  compare();
}

void DrainNotes::compare() {
  unheeded_.clear();
  for (const membership::Member& member : view_->members) {
    const Drain seen{member.service_serial, member.service == membership::Service::draining};
    const auto known = drains_.find(member.address);
    if (known == drains_.end() && seen.serial == 0) continue;
    if (known != drains_.end() && known->second.serial > seen.serial) unheeded_.insert(*known);
    merge(unwritten_, merge(drains_, {{member.address, seen}}));
  }
  write();
}

void DrainNotes::write() {
  if (unwritten_.empty()) noted_ = sum_of_serials(*view_);
  if (unwritten_.empty() || std::exchange(busy_, true)) return;
  const auto end = [this, written = unwritten_](const Result<>& synced) {
    busy_ = false;
    if (!synced) return;
    for (const auto& [address, drain] : written)
      if (unwritten_.at(address) == drain) unwritten_.erase(address);
    write();
  };
  disk_.append(
      drains_name, SharedView(drain_lines(unwritten_, cluster_)),
      [this, end](const Result<>& appended) { appended ? disk_.sync(drains_name, end) : end(appended); });
}

}  // namespace tidewright::store
