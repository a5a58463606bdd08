#include "platform/real/network/connection.hpp"

#include "base/wire.hpp"
#include "platform/real/loop_core.hpp"
#include "platform/real/resolve.hpp"

namespace tidewright::platform {

// An open connection bears silence for some of the round trips that its handshake took, and no longer than
// this.
constexpr Duration timeout_max = std::chrono::seconds(20);

// What waits on the loop must not own a stream, whose socket cannot outlive the pump.
void Connection::make_stream(Tcp::socket socket) {
  stream_ = std::make_shared<Stream>(pump_, std::move(socket), [weak = weak_from_this()] {
    if (const auto self = weak.lock()) self->take_news();
  });
}

void Connection::dial(const Address& address, const boost::asio::ip::address& source, Duration timeout) {
  dialled_ = true;
  make_stream(Tcp::socket(*io_));
  resolve(pump_.loop().core().io, address,
          [weak = weak_from_this(), source, timeout](const std::optional<Tcp::endpoint>& to) {
            const auto self = weak.lock();
            if (self && self->stage_ != Stage::closed)
              to ? self->stream_->connect(*to, source, timeout) : self->close();
          });
}

void Connection::accept(Tcp::socket socket) {
  make_stream(std::move(socket));
  stream_->accept();
  take_news();  // so a peer is never counted among the strangers
}

void Connection::take_news() {
  if (stage_ == Stage::closed) return;
  const Stream::News news = stream_->take_news();
  if (stage_ == Stage::stranger && news.peer_showed_key) stage_ = Stage::greeting;
  peer_may_only_read_ = news.peer_may_only_read;
  for (const Arrival& frame : news.frames)
    if (stage_ == Stage::closed || !on_frame(frame)) return close();
  if (news.said_goodbye && heard_goodbye_) return finish(Ending::clean);
  if (news.failed) news.timed_out ? time_out() : close();
}

bool Connection::on_frame(const Arrival& frame) {
  if (heard_goodbye_ || (frame.kind == FrameKind::hello) != (stage_ == Stage::greeting)) return false;
  if (frame.kind == FrameKind::hello) {
    const auto hello = wire::decode<Hello>(frame.body.view());
    const Duration handshake = std::chrono::steady_clock::now() - began_;
    stream_->note_greeted(hello && !hello->address.empty(),
                          std::clamp<Duration>(3 * handshake, Stream::timeout_min, timeout_max));
    stage_ = Stage::open;
    quiet_ticks_ = 0;
    if (hello && owner_.on_hello(*this, *hello)) return true;
    stage_ = Stage::greeting;
    return false;
  }
  if (frame.kind == FrameKind::goodbye) {
    heard_goodbye_ = true;
    retire();
  } else {
    owner_.on_frame(*this, Channel(frame.kind), frame.body);
  }
  return true;
}

void Connection::retire() {
  stage_ = Stage::retiring;
  quiet_ticks_ = 0;
  owner_.wants_flush(*this);
}

void Connection::flush(std::shared_ptr<Outbox> outbox) {
  const auto self = shared_from_this();
  if (stage_ == Stage::open) stream_->write_from(std::move(outbox));
  if (stage_ == Stage::retiring) stream_->say_goodbye();
}

unsigned Connection::quiet_ticks() {
  if (stream_->take_traffic() && stage_ >= Stage::open) quiet_ticks_ = 0;
  return quiet_ticks_;
}

void Connection::abandon() {
  stage_ = Stage::closed;
  stream_->close();
}

void Connection::finish(Ending ending) {
  if (stage_ == Stage::closed) return;
  const auto self = shared_from_this();
  const bool was_open = stage_ >= Stage::open;
  abandon();
  owner_.on_closed(*this, was_open && ending != Ending::clean ? Ending::broken : ending);
}

}  // namespace tidewright::platform
