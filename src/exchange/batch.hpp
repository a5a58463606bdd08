// Letters that will leave in one frame. Large bodies stay in their senders' buffers, so that the event loop
// neither copies nor frees them.
#pragma once

#include "base/shared_view.hpp"
#include "exchange/frame.hpp"

namespace tidewright::exchange {

// As Network::send_pieces takes it.
struct Frame {
  Bytes head;
  std::vector<SharedView> pieces;
};

// What follows a letter's head. It is copied, unless it is large and has an owner.
struct Body {
  Body() = default;
  Body(ByteView its) : bytes(its) {}
  Body(const Bytes& its) : bytes(its) {}
  Body(const SharedView& shared) : bytes(shared.view()), owner(&shared) {}

  ByteView bytes;
  const SharedView* owner = nullptr;
};

class Batch {
 public:
  explicit Batch(std::size_t copied_bytes_expected = 0);

  void add(const Envelope& envelope, ByteView head, Body body);
  void add(Batch later);
  std::size_t letter_bytes() const { return copied_bytes() + shared_bytes_; }
  std::size_t copied_bytes() const { return copied_.size() - sizeof(FrameHeader); }

  Frame frame(const FrameHeader& header) &&;
  Bytes joined() &&;  // a frame without a valid header

 private:
  struct Shared {
    std::size_t after;  // this many of the copied bytes
    SharedView body;
  };

  Bytes copied_;  // it begins with room for a header
  std::vector<Shared> shared_;
  std::size_t shared_bytes_ = 0;
};

}  // namespace tidewright::exchange
