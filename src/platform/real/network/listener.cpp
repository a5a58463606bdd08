#include "platform/real/network/listener.hpp"

#include <netinet/tcp.h>

#include <thread>

#include "platform/real/loop_core.hpp"
#include "platform/real/resolve.hpp"

namespace tidewright::platform {
namespace {

using namespace std::chrono_literals;
using ErrorCode = boost::system::error_code;
using Stage = Connection::Stage;
using SteadyClock = std::chrono::steady_clock;

constexpr int accepts_per_event_max = 4;  // each may cost half a millisecond
constexpr int first_bytes_wait_s = 3;
constexpr auto greeting_patience = 2s;  // when there is no room

}  // namespace

Listener::Listener(Pump& pump, Adopt adopt)
    : pump_(pump),
      acceptor_(pump.loop().core().io),
      pause_(pump.loop().core().io),
      adopt_(std::move(adopt)) {}

Result<> Listener::listen(const Address& address) {
  const auto local = listening_address(address);
  TW_TRY(local);
  const Tcp::endpoint endpoint = numeric_endpoint(*local).value();
  ip_ = endpoint.address();
  try {
    acceptor_.open(endpoint.protocol());
    ::fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    acceptor_.set_option(Tcp::acceptor::reuse_address(true));
    acceptor_.non_blocking(true);
    // The kernel keeps a connection until its first bytes come. A peer's first bytes show the key,
    // so a peer is never counted among the strangers, even if it is slow.
    ::setsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &first_bytes_wait_s, sizeof(int));
    // A node that was killed a moment ago may not have let go yet.
    ErrorCode error;
    const auto deadline = SteadyClock::now() + 2s;
    while (acceptor_.bind(endpoint, error) == boost::asio::error::address_in_use &&
           SteadyClock::now() < deadline) {
      std::this_thread::sleep_for(20ms);
    }
    if (error) throw boost::system::system_error(error);
    acceptor_.listen();
  } catch (const boost::system::system_error& error) {
    return failure("cannot listen on " + address.text() + ": " + error.code().message());
  }
  await_newcomers();
  return {};
}

void Listener::await_newcomers() {
  acceptor_.async_wait(Tcp::acceptor::wait_read, lifetime_.guard([this](ErrorCode) { admit(); }));
}

void Listener::pause() {
  pause_.expires_after(10ms);
  pause_.async_wait(lifetime_.guard([this](ErrorCode) { admit(); }));
}

void Listener::admit() {
  for (int accepts = 0; accepts < accepts_per_event_max; ++accepts) {
    if (!make_room()) return pause();
    ErrorCode error;
    const auto io = pump_.choose_io();
    Tcp::socket socket = acceptor_.accept(*io, error);
    if (error == boost::asio::error::would_block) break;
    if (error) return pause();  // out of descriptors, most likely
    ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    const auto connection = adopt_(io);
    newcomers_.push_back({connection, SteadyClock::now()});
    connection->accept(std::move(socket));
  }
  await_newcomers();
}

bool Listener::make_room() {
  const auto stage_of = [](const Newcomer& newcomer) {
    const auto connection = newcomer.connection.lock();
    return connection ? connection->stage() : Stage::closed;
  };
  std::erase_if(newcomers_, [&](const Newcomer& newcomer) { return stage_of(newcomer) > Stage::greeting; });
  const auto count = [&](Stage stage) {
    return std::size_t(std::ranges::count(newcomers_, stage, stage_of));
  };
  const auto oldest = [&](Stage stage) { return *std::ranges::find(newcomers_, stage, stage_of); };

  if (count(Stage::stranger) > strangers_max) oldest(Stage::stranger).connection.lock()->close();
  if (count(Stage::greeting) < greetings_max) return true;
  const Newcomer slowest = oldest(Stage::greeting);
  if (SteadyClock::now() - slowest.arrived < greeting_patience) return false;
  slowest.connection.lock()->close();
  return true;
}

}  // namespace tidewright::platform
