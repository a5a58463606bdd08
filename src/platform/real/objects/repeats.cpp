#include "platform/real/objects/repeats.hpp"

#include <algorithm>

#include "platform/real/objects/tries.hpp"

namespace tidewright::platform {
namespace {

using namespace std::chrono_literals;

constexpr Repeats::Duration late_min = 200ms, late_at_first = 1s, lately = 3s;
constexpr int late_medians = 4;
constexpr std::size_t round_replies = 16;
constexpr std::uint64_t repeats_at_first = 8, requests_per_repeat = 20, repeats_saved_max = 32;

}  // namespace

Repeats::Duration Repeats::note_request(const std::string& url) {
  const std::lock_guard lock(mutex_);
  Server& server = servers_[server_of(url)];
  // A node lives long, and must not save up for a stall.
  if (server.requests / requests_per_repeat < server.repeats + repeats_saved_max) ++server.requests;
  return server.usual ? std::max(late_medians * *server.usual, late_min) : late_at_first;
}

bool Repeats::may_repeat(const std::string& url) {
  const std::lock_guard lock(mutex_);
  Server& server = servers_[server_of(url)];
  if (server.repeats >= repeats_at_first + server.requests / requests_per_repeat) return false;
  ++server.repeats;
  return true;
}

void Repeats::note_served(const std::string& url, Duration wait) {
  const std::lock_guard lock(mutex_);
  Server& server = servers_[server_of(url)];
  server.served_at = std::chrono::steady_clock::now();
  server.round.push_back(wait);
  if (server.round.size() < round_replies) return;
  const auto middle = server.round.begin() + round_replies / 2;
  std::ranges::nth_element(server.round, middle);
  server.usual = *middle;
  server.round.clear();
}

bool Repeats::has_served_lately(const std::string& url) {
  const std::lock_guard lock(mutex_);
  const auto served_at = servers_[server_of(url)].served_at;
  return served_at && std::chrono::steady_clock::now() - *served_at < lately;
}

}  // namespace tidewright::platform
