#include "platform/real/objects/pace.hpp"

#include <algorithm>

#include "platform/real/objects/tries.hpp"

namespace tidewright::platform {
namespace {

// For each connection, libcurl reads all trusted certificates anew, which costs as much as a hundred
// requests.
constexpr std::uint64_t requests_per_secure_connection = 16;

}  // namespace

Pace::Turn::Turn(Pace& pace, const std::string& url, bool is_secure) : pace_(pace) {
  const std::string name = server_of(url);
  std::unique_lock lock(pace.mutex_);
  Server& server = *(server_ = &pace.servers_[name]);
  ++server.waiting;
  server.has_room.wait(lock, [&] { return server.open < server.limit; });
  --server.waiting;
  ++server.requests;
  server.is_secure = is_secure;
  server.open_most = std::max(server.open_most, ++server.open);
  halvings_ = server.halvings;
}

Pace::Turn::~Turn() {
  const std::lock_guard lock(pace_.mutex_);
  Server& server = *server_;
  --server.open;
  // Requests that were open together have met the same trouble.
  if (is_troubled_ && halvings_ == server.halvings && server.limit > open_min) {
    server.limit = std::max(server.limit / 2, open_min);
    ++server.halvings;
  }
  if (is_troubled_)
    server.round.clear();
  else if (took_)
    server.round.push_back(*took_);
  if (server.round.size() < server.limit) {
    server.has_room.notify_one();
    return;
  }
  pace_.end_round(server);
  server.has_room.notify_all();
}

void Pace::end_round(Server& server) const {
  const auto middle = server.round.begin() + std::ssize(server.round) / 2;
  std::ranges::nth_element(server.round, middle);
  const Duration usual = *middle, quickest = std::min(usual, server.quickest.value_or(usual));
  server.quickest = quickest;
  server.round.clear();
  const bool was_full = 4 * std::exchange(server.open_most, 0) >= 3 * server.limit;
  const bool is_worth_more =
      !server.is_secure || server.requests >= requests_per_secure_connection * server.limit;
  if (2 * usual > 5 * quickest)
    server.limit = std::max(server.limit * 3 / 4, open_min);
  else if (was_full && is_worth_more && 2 * usual <= 3 * quickest)
    server.limit = std::min(server.limit + server.limit / (server.halvings > 0 ? 8 : 1), open_max_);
}

std::size_t Pace::callers_wanted(const std::string& url) {
  const std::string name = server_of(url);
  const std::lock_guard lock(mutex_);
  const Server& server = servers_[name];
  return server.waiting > 0 ? 0 : server.limit;
}

}  // namespace tidewright::platform
