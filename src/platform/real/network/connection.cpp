#include "platform/real/network/connection.hpp"

#include <netinet/tcp.h>

#include "base/wire.hpp"
#include "platform/real/resolve.hpp"

namespace tidewright::platform {
namespace {

using ErrorCode = boost::system::error_code;

// The kernel gives up on a connection whose data goes unacknowledged for this long. A peer's kernel
// acknowledges even when its process is slow, so this tells a cut link from a busy machine.
constexpr int unacknowledged_ms_max = 5000;
constexpr std::size_t handshake_bytes_max = 4 * KiB;
constexpr std::chrono::seconds gap_in_frame_max{1};
constexpr int reads_per_event_max = 4;

void set_option(Tcp::socket& socket, int level, int name, int value) {
  ::setsockopt(socket.native_handle(), level, name, &value, sizeof value);
}

void tune(Tcp::socket& socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, unacknowledged_ms_max);
}

// While we wait for a handshake we send nothing, so only probes can show that the machine has gone.
void probe_when_silent(Tcp::socket& socket, bool on) {
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 2);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, on);
}

bool would_block() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

Connection::Connection(Owner& owner, Commons& commons, Tcp::socket socket)
    : owner_(owner), commons_(commons), socket_(std::move(socket)) {}

void Connection::dial(boost::asio::io_context& io, const Address& address,
                      const boost::asio::ip::address& source) {
  dialled_ = true;
  resolve(io, address, [this, self = shared_from_this(), source](const std::optional<Tcp::endpoint>& to) {
    if (stage_ == Stage::closed) return;
    to ? connect(*to, source) : close();
  });
}

void Connection::connect(const Tcp::endpoint& to, const boost::asio::ip::address& source) {
  ErrorCode error;
  socket_.open(to.protocol(), error);
  if (error) return close();
  ::fcntl(socket_.native_handle(), F_SETFD, FD_CLOEXEC);
  tune(socket_);
  probe_when_silent(socket_, true);
  if (!source.is_unspecified() && source.is_v4() == to.address().is_v4() &&
      source.is_loopback() == to.address().is_loopback()) {
    set_option(socket_, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    socket_.bind({source, 0}, error);  // if it fails, the kernel chooses
  }
  socket_.async_connect(to, [this, self = shared_from_this()](ErrorCode failed) {
    if (stage_ == Stage::closed) return;
    if (failed) return close();
    tls_.emplace(commons_.tls, TlsSession::Side::dialler, commons_.sealed);
    take_in({}) ? await_input() : close();
  });
}

void Connection::accept() {
  tune(socket_);
  receive();
}

void Connection::await_input() {
  socket_.async_wait(Tcp::socket::wait_read, [this, self = shared_from_this()](ErrorCode error) {
    if (stage_ == Stage::closed) return;
    error ? close() : receive();
  });
}

void Connection::receive() {
  Commons::Buffer& buffer = *commons_.received;
  for (int reads = 0; reads < reads_per_event_max; ++reads) {
    // A stranger's bytes are few, whatever it claims is to come.
    const bool trusted = tls_ && tls_->established();
    const std::size_t room = trusted ? buffer.size() : handshake_bytes_max - handshake_bytes_;
    if (room == 0) return close();
    const ssize_t got = ::recv(socket_.native_handle(), buffer.data(), room, MSG_DONTWAIT);
    if (got < 0 && would_block()) break;
    if (got <= 0) return close();
    if (!trusted) handshake_bytes_ += got;
    if (!tls_) tls_.emplace(commons_.tls, TlsSession::Side::acceptor, commons_.sealed);
    if (is_of_node_) time_frame();
    if (!take_in(ByteView(buffer).first(got))) return close();
    if (heard_goodbye_) return;
    if (std::size_t(got) < room) break;
  }
  await_input();
}

void Connection::time_frame() {
  const auto now = std::chrono::steady_clock::now();
  const auto gap = now - std::exchange(last_arrival_, now);
  if (!reader_.is_within_frame() || gap > gap_in_frame_max) return;
  frame_time_ += gap;
  commons_.slowest_frame = std::max(commons_.slowest_frame, frame_time_);
}

bool Connection::take_in(ByteView received) {
  Commons::Buffer& plain = *commons_.opened;
  tls_->supply(received);
  while (true) {
    const auto size = tls_->open(plain);
    if (!transmit() || !size) return false;
    if (stage_ == Stage::stranger && tls_->peer_showed_key()) stage_ = Stage::greeting;
    if (tls_->established() && !said_hello_) owner_.wants_flush(*this);
    if (stage_ >= Stage::open) {
      quiet_ticks = 0;
      heard = true;
    }
    const auto deliver = [this](FrameKind kind, ByteView body) { return on_frame(kind, body); };
    const std::size_t kept_bytes_max = peer_may_only_read() ? readers_frame_bytes_max : frame_bytes_max;
    if (!reader_.feed(ByteView(plain).first(*size), deliver, kept_bytes_max)) return false;
    if (*size < plain.size()) return true;
  }
}

bool Connection::on_frame(FrameKind kind, ByteView body) {
  if (heard_goodbye_ || (kind == FrameKind::hello) != (stage_ == Stage::greeting)) return false;
  frame_time_ = {};
  if (kind == FrameKind::hello) {
    const auto hello = wire::decode<Hello>(body);
    is_of_node_ = hello && !hello->address.empty();
    if (dialled_) probe_when_silent(socket_, false);
    stage_ = Stage::open;
    quiet_ticks = 0;
    if (hello && owner_.on_hello(*this, *hello)) return true;
    stage_ = Stage::greeting;
    flush(nullptr);  // our hello tells the peer why
    return false;
  }
  if (kind == FrameKind::goodbye) {
    heard_goodbye_ = true;
    retire();
  } else {
    owner_.on_frame(*this, Channel(kind), body);
  }
  return true;
}

void Connection::retire() {
  stage_ = Stage::retiring;
  quiet_ticks = 0;
  owner_.wants_flush(*this);
}

void Connection::flush(Outbox* outbox) {
  if (stage_ == Stage::closed || !tls_ || !tls_->established()) return;
  while (unsent_.empty()) {
    const bool sealed = seal_batch(outbox);
    if (sealed && commons_.sealed.empty()) break;
    if (!transmit() || !sealed) return close();
  }
  if (said_goodbye_ && heard_goodbye_ && unsent_.empty()) finish(true);
}

// Small frames are gathered into records. The middle of a large one is sealed from where it lies.
bool Connection::seal_batch(Outbox* outbox) {
  Bytes& record = commons_.record;
  record.clear();
  while (commons_.sealed.size() < Commons::batch_bytes) {
    if (body_sealed_ == body_.size() && !begin_frame(outbox)) break;
    const ByteView rest = ByteView(body_).subspan(body_sealed_);
    const ByteView piece = rest.first(std::min(rest.size(), tls_record_bytes - record.size()));
    body_sealed_ += piece.size();
    if (piece.size() == tls_record_bytes) {
      if (!tls_->seal(piece)) return false;
      continue;
    }
    append(record, piece);
    if (record.size() + sizeof(FrameHeader) > tls_record_bytes) {
      if (!tls_->seal(record)) return false;
      record.clear();
    }
  }
  return record.empty() || tls_->seal(record);
}

bool Connection::begin_frame(Outbox* outbox) {
  std::optional<Frame> frame;
  if (!std::exchange(said_hello_, true)) {
    frame = Frame{FrameKind::hello, wire::encode(commons_.hello)};
  } else if (stage_ == Stage::retiring) {
    if (!std::exchange(said_goodbye_, true)) frame = Frame{FrameKind::goodbye};
  } else if (outbox && (frame = outbox->pop())) {
    ++commons_.frames_sent;
  }
  body_ = frame ? std::move(frame->body) : Bytes();
  body_sealed_ = 0;
  if (frame) append(commons_.record, bytes_of(frame_header(frame->kind, body_.size())));
  return frame.has_value();
}

// Sends what has been sealed, and keeps what the socket will not take.
bool Connection::transmit() {
  Bytes& sealed = commons_.sealed;
  if (sealed.empty()) return true;
  const bool was_full = !unsent_.empty();
  const auto sent = was_full ? 0 : send(sealed);
  if (sent) append(unsent_, ByteView(sealed).subspan(*sent));
  sealed.clear();
  if (!was_full && !unsent_.empty()) await_room();
  return sent.has_value();
}

std::optional<std::size_t> Connection::send(ByteView bytes) {
  const ssize_t sent =
      ::send(socket_.native_handle(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent < 0) return would_block() ? std::optional<std::size_t>(0) : std::nullopt;
  if (stage_ >= Stage::open) quiet_ticks = 0;
  commons_.bytes_sent += sent;
  return sent;
}

void Connection::await_room() {
  socket_.async_wait(Tcp::socket::wait_write, [this, self = shared_from_this()](ErrorCode error) {
    if (stage_ == Stage::closed) return;
    const auto sent = error ? std::nullopt : send(unsent_);
    if (!sent) return close();
    unsent_ = Bytes(unsent_.begin() + std::ptrdiff_t(*sent), unsent_.end());
    unsent_.empty() ? owner_.wants_flush(*this) : await_room();
  });
}

std::size_t Connection::unsent_bytes() const { return unsent_.size() + body_.size() - body_sealed_; }

void Connection::abandon() {
  stage_ = Stage::closed;
  ErrorCode ignored;
  socket_.close(ignored);
}

void Connection::finish(bool cleanly) {
  if (stage_ == Stage::closed) return;
  const auto self = shared_from_this();
  const bool was_open = stage_ >= Stage::open;
  abandon();
  owner_.on_closed(*this, cleanly ? Ending::clean : was_open ? Ending::broken : Ending::refused);
}

}  // namespace tidewright::platform
