#include "platform/real/network/stream.hpp"

#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <boost/asio/post.hpp>

#include "base/wire.hpp"

namespace tidewright::platform {
namespace {

using ErrorCode = boost::system::error_code;
using Tcp = Stream::Tcp;

constexpr std::size_t handshake_bytes_max = 4 * KiB;
constexpr std::chrono::seconds gap_in_frame_max{1};
// In batches. Then other streams have their turn.
constexpr int reads_per_step_max = 4, writes_per_step_max = 16;
constexpr std::size_t bytes_to_hold_a_frame = 96;

void set_option(Tcp::socket& socket, int level, int name, int value) {
  ::setsockopt(socket.native_handle(), level, name, &value, sizeof value);
}

void set_timeout(Tcp::socket& socket, Duration timeout) {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout / std::chrono::milliseconds(1)));
}

void tune(Tcp::socket& socket, Duration timeout) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // What waits in the kernel cannot be overtaken by a more urgent frame.
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, 256 * KiB);
  set_timeout(socket, timeout);
}

// While we wait for a handshake we send nothing, so only probes can show that the machine has gone.
void probe_when_silent(Tcp::socket& socket, Duration timeout) {
  const auto interval_s = static_cast<int>(timeout / Stream::timeout_min);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 2 * interval_s);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, interval_s);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
}

}  // namespace

Stream::Stream(Pump& pump, Tcp::socket socket, std::function<void()> on_news)
    : pump_(pump),
      on_news_(std::move(on_news)),
      executor_(socket.get_executor()),
      socket_(std::move(socket)) {}

void Stream::connect(const Tcp::endpoint& to, const boost::asio::ip::address& source, Duration timeout) {
  ErrorCode error;
  socket_.open(to.protocol(), error);
  if (error) return fail();
  ::fcntl(socket_.native_handle(), F_SETFD, FD_CLOEXEC);
  tune(socket_, timeout);
  probe_when_silent(socket_, timeout);
  if (!source.is_unspecified() && source.is_v4() == to.address().is_v4() &&
      source.is_loopback() == to.address().is_loopback()) {
    set_option(socket_, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    socket_.bind({source, 0}, error);  // if it fails, the kernel chooses
  }
  const Lock lock(mutex_);
  socket_.async_connect(to, [self = shared_from_this()](ErrorCode failed) {
    if (const Lock held(self->mutex_); failed) self->note_error(failed.value());
    self->resume(&Stream::begin_handshake, failed.failed());
  });
}

void Stream::accept() {
  tune(socket_, 4 * timeout_min);  // the dialler decides when to give up on a handshake
  read();
}

Stream::News Stream::take_news() {
  const Lock lock(mutex_);
  std::vector<Arrival> frames = std::exchange(news_.frames, {});
  News news = news_;
  news.frames = std::move(frames);
  is_told_ = false;
  pump_.undelivered_bytes -= std::exchange(undelivered_bytes_, 0);
  if (std::exchange(is_reading_paused_, false)) post(&Stream::read);
  return news;
}

void Stream::note_greeted(bool by_node, Duration timeout) {
  is_of_node_ = by_node;
  const Lock lock(mutex_);
  set_option(socket_, SOL_SOCKET, SO_KEEPALIVE, 0);
  set_timeout(socket_, timeout);
}

std::optional<Stream::Flow> Stream::flow() {
  constexpr int backlog_bytes_min = 16 * KiB;
  constexpr std::chrono::milliseconds between_acknowledgements{300};
  const Lock lock(mutex_);
  tcp_info info{};
  socklen_t size = sizeof info;
  if (closed_ || ::getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      info.tcpi_rtt == 0)
    return std::nullopt;
  const std::chrono::microseconds round_trip(std::uint64_t{info.tcpi_rtt} + info.tcpi_rttvar);
  int backlog_bytes = 0;
  ::ioctl(socket_.native_handle(), TIOCOUTQ, &backlog_bytes);
  // A paused process closes its window, and then nothing is in flight.
  return Flow{round_trip,
              backlog_bytes > backlog_bytes_min && info.tcpi_unacked > 0 &&
                  std::chrono::milliseconds(info.tcpi_last_ack_recv) < between_acknowledgements + round_trip};
}

void Stream::write_from(std::shared_ptr<Outbox> outbox) {
  Lock lock(mutex_);
  outbox_ = std::move(outbox);
  const bool is_due = is_goodbye_due_ || (outbox_ && !outbox_->empty());
  lock.unlock();
  if (is_due && claim_writing()) pump_.has_threads() ? post(&Stream::write) : write();
}

void Stream::say_goodbye() {
  Lock lock(mutex_);
  is_goodbye_due_ = true;
  lock.unlock();
  write_from(nullptr);
}

void Stream::close() {
  const Lock lock(mutex_);
  closed_ = true;
  outbox_.reset();
  news_.frames.clear();
  pump_.undelivered_bytes -= std::exchange(undelivered_bytes_, 0);
  ErrorCode ignored;
  if (transfers_ == 0) socket_.close(ignored);
}

void Stream::post(Step step) {
  boost::asio::post(executor_, [self = shared_from_this(), step] { self->resume(step, false); });
}

void Stream::await(Tcp::socket::wait_type readiness, Step step) {
  const Lock lock(mutex_);
  if (closed_) return;
  socket_.async_wait(
      readiness, [self = shared_from_this(), step](ErrorCode error) { self->resume(step, error.failed()); });
}

// On the loop, a step may come after the pump has gone. Then this is closed.
void Stream::resume(Step step, bool failed) {
  if (const Lock lock(mutex_); closed_) return;
  failed ? fail() : (this->*step)();
}

std::optional<std::size_t> Stream::transfer(const auto& call) {
  Lock lock(mutex_);
  if (closed_) return std::nullopt;
  ++transfers_;
  const int descriptor = socket_.native_handle();
  lock.unlock();
  const ssize_t moved = call(descriptor);
  const int error = moved < 0 ? errno : 0;
  const bool would_block = error == EAGAIN || error == EINTR;
  lock.lock();
  note_error(error);
  ErrorCode ignored;
  if (--transfers_ == 0 && closed_) socket_.close(ignored);
  if (would_block) return 0;
  return moved > 0 ? std::optional<std::size_t>(moved) : std::nullopt;
}

void Stream::note_error(int number) {
  news_.timed_out |= number == ETIMEDOUT || number == EHOSTUNREACH || number == ENETUNREACH;
}

void Stream::fail() {
  Lock lock(mutex_);
  news_.failed = true;
  tell(lock);
}

// Lets go of the lock.
void Stream::tell(Lock& lock) {
  const bool is_due = !closed_ && !std::exchange(is_told_, true);
  lock.unlock();
  if (is_due) pump_.has_threads() ? pump_.loop().post(on_news_) : on_news_();
}

void Stream::begin_handshake() {
  if (const Lock lock(tls_mutex_); !tls_) tls_.emplace(pump_.tls, TlsSession::Side::dialler);
  if (take_in({})) await(Tcp::socket::wait_read, &Stream::read);
}

void Stream::read() {
  Pump::Buffers::Batch& buffer = *pump_.buffers().received;
  for (int reads = 0; reads < reads_per_step_max; ++reads) {
    // A stranger's bytes are few, whatever it claims is to come.
    const std::size_t room = established_ ? buffer.size() : handshake_bytes_max - handshake_bytes_;
    if (room == 0) return fail();
    const auto got = transfer([&](int socket) { return ::recv(socket, buffer.data(), room, MSG_DONTWAIT); });
    if (!got) return fail();
    if (*got == 0) break;
    if (!established_) handshake_bytes_ += *got;
    if (heard_hello_) heard_ = traffic_ = true;
    if (is_of_node_) time_frame();
    if (!take_in(ByteView(buffer).first(*got))) return;
    if (*got < room) break;
  }
  await(Tcp::socket::wait_read, &Stream::read);
}

void Stream::time_frame() {
  const auto now = std::chrono::steady_clock::now();
  const auto gap = now - std::exchange(last_arrival_, now);
  if (!reader_.is_within_frame() || gap > gap_in_frame_max) return;
  frame_time_ += gap;
  auto slowest = pump_.slowest_frame.load();
  while (slowest < frame_time_ && !pump_.slowest_frame.compare_exchange_weak(slowest, frame_time_)) {
  }
}

bool Stream::take_in(ByteView received) {
  const bool was_shaking_hands = !established_;
  std::vector<Arrival> frames;
  const bool is_sound = open(received, frames);
  // Our hello is on its way before the loop can refuse the peer's, and so tells it why.
  if (was_shaking_hands && claim_writing()) write();
  if (is_sound && !was_shaking_hands && frames.empty()) return true;

  std::size_t bytes = 0;
  bool heard_goodbye = false;
  for (const Arrival& frame : frames) {
    bytes += bytes_to_hold_a_frame + frame.body.size();
    heard_goodbye |= frame.kind == FrameKind::goodbye;
    heard_hello_ = true;
    frame_time_ = {};
  }
  Lock lock(mutex_);
  if (closed_) return false;
  std::ranges::move(frames, std::back_inserter(news_.frames));
  news_.peer_showed_key = showed_key_;
  news_.peer_may_only_read = only_reads_;
  news_.failed |= !is_sound;
  undelivered_bytes_ += bytes;
  pump_.undelivered_bytes += bytes;
  // Each stream may always hand over one batch, so no peer waits for another's bulk.
  const bool goes_on = is_sound && !heard_goodbye;
  const bool pauses = is_reading_paused_ = goes_on && pump_.has_threads() && pump_.is_backed_up();
  tell(lock);
  return goes_on && !pauses;
}

bool Stream::open(ByteView received, std::vector<Arrival>& frames) {
  const Lock lock(tls_mutex_);
  if (!tls_) tls_.emplace(pump_.tls, TlsSession::Side::acceptor);
  tls_->supply(received);
  while (true) {
    const std::span<std::byte> room = reader_.room();
    const auto size = tls_->open(room);
    if (!size) return false;
    if (!established_) {
      showed_key_ = tls_->peer_showed_key();
      only_reads_ = tls_->peer_may_only_read();
      established_ = tls_->established();
    }
    if (!reader_.advance(*size, frames, only_reads_ ? readers_frame_bytes_max : frame_bytes_max))
      return false;
    if (*size < room.size()) return true;
  }
}

// Returns whether the caller is to start the chain. If it runs already, it will look again before it ends.
bool Stream::claim_writing() {
  const Lock lock(mutex_);
  has_more_to_write_ = true;
  return !closed_ && !std::exchange(is_writing_, true);
}

void Stream::write() {
  if (!unsent_.empty() && !transmit(std::exchange(unsent_, {}))) return;
  Pump::Buffers& buffers = pump_.buffers();
  for (int writes = 0; writes < writes_per_step_max; ++writes) {
    if (const Lock lock(mutex_); !std::exchange(has_more_to_write_, false)) {
      is_writing_ = false;
      return;
    }
    if (!seal_batch(buffers)) return fail();
    const bool is_full = buffers.sealed.size() >= Pump::batch_bytes;
    if (is_full || said_goodbye_) claim_writing();
    if (!buffers.sealed.empty()) {
      if (!transmit(buffers.sealed)) return;
    } else if (said_goodbye_) {
      Lock lock(mutex_);
      news_.said_goodbye = true;
      return tell(lock);  // the chain is never started again
    }
  }
  post(&Stream::write);
}

// Small frames and pieces are gathered into records. The middle of a large one is sealed from where it lies.
bool Stream::seal_batch(Pump::Buffers& buffers) {
  Bytes &record = buffers.record, &sealed = buffers.sealed;
  record.clear();
  sealed.clear();
  const Lock lock(tls_mutex_);
  tls_->take_output(sealed);
  while (tls_->established() && sealed.size() < Pump::batch_bytes) {
    if (writer_.left() == 0 && !begin_frame(record)) break;
    const std::size_t whole_records =
        std::min(writer_.in_a_row(), Pump::batch_bytes - sealed.size() + tls_record_bytes) / tls_record_bytes;
    if (record.empty() && whole_records > 0) {
      if (!tls_->seal(writer_.take(whole_records * tls_record_bytes), sealed)) return false;
      continue;
    }
    append(record, writer_.take(tls_record_bytes - record.size()));
    if (record.size() + sizeof(FrameHeader) > tls_record_bytes) {
      if (!tls_->seal(record, sealed)) return false;
      record.clear();
    }
  }
  if (writer_.left() == 0) writer_ = {};
  return record.empty() || tls_->seal(record, sealed);
}

bool Stream::begin_frame(Bytes& record) {
  std::optional<Frame> frame;
  if (!std::exchange(said_hello_, true)) {
    frame = Frame{FrameKind::hello, wire::encode(pump_.hello)};
  } else if (const Lock lock(mutex_); is_goodbye_due_) {
    if (!std::exchange(said_goodbye_, true)) frame = Frame{FrameKind::goodbye};
  } else if (outbox_ && (frame = outbox_->pop())) {
    ++pump_.frames_sent;
  }
  if (!frame) return false;
  unsent_bytes_ += frame->size();
  append(record, bytes_of(frame_header(frame->kind, frame->size())));
  writer_ = FrameWriter(std::move(*frame));
  return true;
}

// It keeps what the socket will not take, and goes on when there is room.
bool Stream::transmit(ByteView sealed) {
  const auto sent = transfer(
      [&](int socket) { return ::send(socket, sealed.data(), sealed.size(), MSG_DONTWAIT | MSG_NOSIGNAL); });
  if (!sent) return fail(), false;
  if (*sent > 0) traffic_ = true;
  pump_.bytes_sent += *sent;
  append(unsent_, sealed.subspan(*sent));
  unsent_bytes_ = unsent_.size() + writer_.left();
  if (unsent_.empty()) return true;
  await(Tcp::socket::wait_write, &Stream::write);
  return false;
}

}  // namespace tidewright::platform
