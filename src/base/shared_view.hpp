// Bytes that stay in place, unchanged, for as long as anyone has a copy of this. Copies may go to any thread,
// and the last to be destroyed frees the whole buffer there.
#pragma once

#include <functional>
#include <utility>

#include "base/bytes.hpp"

namespace tidewright {

class SharedView {
 public:
  SharedView() = default;
  // `bytes` lie in something that `owner` keeps.
  SharedView(std::shared_ptr<const void> owner, ByteView bytes) : owner_(std::move(owner)), bytes_(bytes) {}
  explicit SharedView(const SharedBytes& whole) : SharedView(whole, *whole) {}
  explicit SharedView(Bytes whole) : SharedView(std::make_shared<const Bytes>(std::move(whole))) {}

  ByteView view() const { return bytes_; }
  std::size_t size() const { return bytes_.size(); }

  // Shares the buffer if `part` lies in it, and is a copy otherwise.
  SharedView keep(ByteView part) const {
    const std::less_equal<const std::byte*> not_after;
    const bool is_inside = not_after(bytes_.data(), part.data()) &&
                           not_after(part.data() + part.size(), bytes_.data() + bytes_.size());
    return is_inside ? SharedView(owner_, part) : SharedView(Bytes(part.begin(), part.end()));
  }

 private:
  std::shared_ptr<const void> owner_;
  ByteView bytes_;
};

inline std::size_t size_of(std::span<const SharedView> pieces) {
  std::size_t size = 0;
  for (const SharedView& piece : pieces) size += piece.size();
  return size;
}

}  // namespace tidewright
