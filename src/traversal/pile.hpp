// Particles in a few buffers, so that a long queue grows and shrinks without being copied.
#pragma once

#include <utility>

#include "base/bytes.hpp"

namespace tidewright::traversal {

class Pile {
 public:
  void add(ByteView particles);
  void adopt(Bytes particles);
  void adopt(Pile other);
  // Takes the last that were added: at most `bytes`, and at least half that if there are so many.
  // `bytes` is of whole particles.
  Pile take(std::size_t bytes);
  // All of them together. If they do not lie so, they are copied to `room`.
  ByteView joined(Bytes& room) const { return room.clear(), joined_after(room); }
  // The same, but what is in the room is kept.
  ByteView joined_after(Bytes& room) const;

  // Afterwards it only tells how many bytes it had.
  std::vector<Bytes> spend() { return std::exchange(buffers_, {}); }
  std::size_t bytes() const { return bytes_; }

 private:
  std::vector<Bytes> buffers_;
  std::size_t bytes_ = 0;
};

}  // namespace tidewright::traversal
