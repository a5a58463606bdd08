#include "traversal/pile.hpp"

namespace tidewright::traversal {
namespace {

// Growing a buffer copies it.
constexpr std::size_t grown_bytes_max = 8 * KiB;

}  // namespace

void Pile::add(ByteView particles) {
  if (buffers_.empty() || buffers_.back().size() + particles.size() > grown_bytes_max)
    buffers_.emplace_back();
  append(buffers_.back(), particles);
  bytes_ += particles.size();
}

void Pile::adopt(Bytes particles) {
  bytes_ += particles.size();
  buffers_.push_back(std::move(particles));
}

void Pile::adopt(Pile other) {
  for (Bytes& buffer : other.buffers_) adopt(std::move(buffer));
}

Pile Pile::take(std::size_t bytes) {
  if (bytes >= bytes_) return std::exchange(*this, {});
  Pile taken;
  for (; taken.bytes_ + buffers_.back().size() <= bytes; buffers_.pop_back()) {
    taken.bytes_ += buffers_.back().size();
    taken.buffers_.push_back(std::move(buffers_.back()));
  }
  if (2 * taken.bytes_ < bytes) {
    Bytes& last = buffers_.back();
    const std::size_t more = bytes - taken.bytes_;
    taken.add(ByteView(last).last(more));
    last.resize(last.size() - more);
  }
  bytes_ -= taken.bytes_;
  return taken;
}

ByteView Pile::joined_after(Bytes& room) const {
  if (buffers_.size() == 1) return buffers_.front();
  for (const Bytes& buffer : buffers_) append(room, buffer);
  return ByteView(room).last(bytes_);
}

}  // namespace tidewright::traversal
