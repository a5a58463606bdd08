// A node's port. It bounds the handshakes in progress, so that strangers can neither use up the
// node's memory and sockets nor keep its peers out.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "platform/real/lifetime.hpp"
#include "platform/real/network/connection.hpp"

namespace tidewright::platform {

class Listener {
 public:
  using Tcp = boost::asio::ip::tcp;
  using Adopt = std::function<std::shared_ptr<Connection>(std::shared_ptr<boost::asio::io_context>)>;

  static constexpr std::size_t strangers_max = 24;  // then the oldest is thrown out
  static constexpr std::size_t greetings_max = 48;  // then newcomers wait in the kernel's queue

  Listener(Pump& pump, Adopt adopt);
  Result<> listen(const Address& address);
  const boost::asio::ip::address& ip() const { return ip_; }

 private:
  struct Newcomer {
    std::weak_ptr<Connection> connection;
    std::chrono::steady_clock::time_point arrived;
  };

  void await_newcomers();
  void admit();
  bool make_room();
  void pause();

  Pump& pump_;
  Tcp::acceptor acceptor_;
  boost::asio::ip::address ip_;
  boost::asio::steady_timer pause_;
  Adopt adopt_;
  std::deque<Newcomer> newcomers_;  // oldest first
  Lifetime lifetime_;
};

}  // namespace tidewright::platform
