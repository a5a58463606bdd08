#include "exchange/batch.hpp"

namespace tidewright::exchange {
namespace {

constexpr std::size_t shared_bytes_min = KiB;  // less is copied sooner than it is kept track of

}  // namespace

Batch::Batch(std::size_t copied_bytes_expected) {
  copied_.reserve(sizeof(FrameHeader) + copied_bytes_expected);
  copied_.resize(sizeof(FrameHeader));
}

void Batch::add(const Envelope& envelope, ByteView head, Body body) {
  append(copied_, bytes_of(envelope));
  append(copied_, head);
  if (body.owner == nullptr || body.bytes.size() < shared_bytes_min) return append(copied_, body.bytes);
  shared_.push_back({copied_.size(), *body.owner});
  shared_bytes_ += body.bytes.size();
}

void Batch::add(Batch later) {
  for (auto& [after, body] : later.shared_) shared_.push_back({copied_bytes() + after, std::move(body)});
  shared_bytes_ += later.shared_bytes_;
  append(copied_, ByteView(later.copied_).subspan(sizeof(FrameHeader)));
}

Frame Batch::frame(const FrameHeader& header) && {
  std::memcpy(copied_.data(), &header, sizeof header);
  if (shared_.empty()) return {std::move(copied_)};
  const SharedView copied(std::move(copied_));
  std::size_t at = shared_.front().after;
  Frame frame{Bytes(copied.view().data(), copied.view().data() + at)};
  frame.pieces.reserve(2 * shared_.size());
  const auto add_copied_until = [&](std::size_t end) {
    if (end > at) frame.pieces.push_back(copied.keep(copied.view().subspan(at, end - at)));
    at = end;
  };
  for (auto& [after, body] : shared_) {
    add_copied_until(after);
    frame.pieces.push_back(std::move(body));
  }
  add_copied_until(copied.size());
  return frame;
}

Bytes Batch::joined() && {
  auto [whole, pieces] = std::move(*this).frame({});
  for (const SharedView& piece : pieces) append(whole, piece.view());
  return std::move(whole);
}

}  // namespace tidewright::exchange
