#include "deploy/ports.hpp"

#include <netdb.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "deploy/folders.hpp"
#include "platform/real/files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;

constexpr unsigned first_port = 10240, end_port = 32768, block_ports = 32;

bool block_is_free(unsigned first) {
  for (unsigned port = first; port < first + block_ports; ++port) {
    if (!can_listen({"127.0.0.1", std::uint16_t(port)})) return false;
  }
  return true;
}

// A claim is a link to its owner, so it lapses when the owner is deleted. Claims only make collisions
// unlikely: if they cannot be kept, a free block is taken without one.
bool claim(const fs::path& link, const fs::path& owner) {
  std::error_code error;
  if (fs::is_symlink(link, error) && !fs::exists(link, error)) fs::remove(link, error);
  fs::create_directory_symlink(owner, link, error);
  return error != std::errc::file_exists;
}

}  // namespace

Result<std::vector<std::uint16_t>> claim_ports(std::size_t count, const fs::path& owner) {
  const fs::path claims = "/tmp/tidewright-ports-" + std::to_string(::getuid());
  ::mkdir(claims.c_str(), 0700);
  const bool can_claim = check_private(claims).has_value();

  std::vector<unsigned> blocks;
  for (unsigned first = first_port; first < end_port; first += block_ports) blocks.push_back(first);
  std::ranges::shuffle(blocks, std::mt19937(std::random_device()()));
  std::vector<std::uint16_t> ports;
  for (const unsigned first : blocks) {
    if (ports.size() == count) break;
    if (!block_is_free(first) || (can_claim && !claim(claims / std::to_string(first), owner))) continue;
    for (unsigned port = first; port < first + block_ports && ports.size() < count; ++port)
      ports.push_back(port);
  }
  std::ranges::sort(ports);  // ids follow addresses, so node i of a new cluster is the one in nodes/i
  if (ports.size() == count) return ports;
  return failure("too few ports are free; delete the folders of local clusters that you no longer need");
}

bool can_listen(const platform::Address& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found) != 0)
    return false;
  const platform::Descriptor socket(::socket(found->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const bool bound = ::bind(socket.get(), found->ai_addr, found->ai_addrlen) == 0;
  ::freeaddrinfo(found);
  return bound;
}

}  // namespace tidewright::deploy
