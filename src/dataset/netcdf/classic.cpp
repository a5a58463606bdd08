#include "dataset/netcdf/classic.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/arithmetic.hpp"
#include "dataset/numbers.hpp"
#include "dataset/pieces/pieces.hpp"

namespace tidewright::dataset::netcdf {
namespace {

constexpr std::uint64_t rank_max = 32, header_bytes_max = 64 * MiB, window_bytes = 512;

std::uint64_t padded(std::uint64_t bytes) { return (bytes + 3) / 4 * 4; }

// Takes a header's items in turn. After the first error it yields zeros, which end every list.
class Cursor {
 public:
  Cursor(platform::Objects& objects, const platform::Object& object) : objects_(objects), object_(object) {
    const std::uint64_t version = number(4) & 0xff;
    demand(version == 1 || version == 2 || version == 5);
    count_bytes_ = version == 5 ? 8 : 4;
    offset_bytes_ = version == 1 ? 4 : 8;
  }

  const Result<>& state() const { return state_; }
  std::uint64_t position() const { return position_; }
  void demand(bool holds) {
    if (!holds && state_) state_ = damaged(object_.path, "its header is truncated, or makes no sense");
  }

  std::uint64_t count() { return number(count_bytes_); }
  std::uint64_t offset() { return number(offset_bytes_); }
  std::string name() { return text(count()); }

  // Calls `item` for each one in a list.
  void list(std::uint64_t tag, const auto& item) {
    const std::uint64_t found = number(4), items = count();
    demand(found == tag || (found == 0 && items == 0));
    for (std::uint64_t i = 0; i < items && state_; ++i) item();
  }

  Type type() {
    using enum Type;
    constexpr Type types[] = {other, i8, other, i16, i32, f32, f64, u8, u16, u32, i64, u64};
    const std::uint64_t code = number(4);
    demand(code > 0 && code < std::size(types));
    return state_ ? types[code] : other;
  }

  std::map<std::string, Attribute> attributes() {
    std::map<std::string, Attribute> all;
    list(12, [&] {
      Attribute& attribute = all[name()];
      const Type kind = type();
      std::string raw = text(values_in({count(), size_of(kind)}));
      attribute = kind == Type::other ? Attribute::of(raw) : Attribute{.type = kind};
      if (kind == Type::other) return;
      const auto bytes = reinterpret_cast<std::byte*>(raw.data());
      swap_bytes(bytes, size_of(kind), raw.size() / size_of(kind));
      with_type(kind, [&]<class Raw>(Raw) {
        for (std::size_t at = 0; at < raw.size(); at += sizeof(Raw))
          attribute.numbers.push_back(static_cast<double>(load<Raw>(bytes + at)));
      });
    });
    return all;
  }

 private:
  std::string text(std::uint64_t bytes) {
    demand(bytes < header_bytes_max &&
           position_ + padded(bytes) <= std::min(object_.bytes, header_bytes_max));
    if (!state_ || bytes == 0) return {};
    if (const std::uint64_t end = position_ + bytes; end > window_start_ + window_.size()) {
      window_start_ = position_;
      window_.resize(std::min(divide_up(end, window_bytes) * window_bytes, object_.bytes) - position_);
      state_ = objects_.read(object_, position_, std::as_writable_bytes(std::span(window_)));
    }
    const std::uint64_t start = std::exchange(position_, position_ + padded(bytes));
    return state_ ? window_.substr(start - window_start_, bytes) : "";
  }

  std::uint64_t number(std::size_t bytes) {
    std::uint64_t value = 0;
    for (const unsigned char byte : text(bytes)) value = value << 8 | byte;
    return value;
  }

  platform::Objects& objects_;
  const platform::Object& object_;
  Result<> state_;
  std::uint64_t position_ = 0, window_start_ = 0;
  std::string window_;  // a header has hundreds of items, too many to ask a store for each
  std::size_t count_bytes_ = 4, offset_bytes_ = 4;
};

// Fixed variables come first, each in one piece. Then each record holds a piece of every other variable.
class Classic final : public Container {
 public:
  explicit Classic(platform::Object object) : object_(std::move(object)) {}

  Result<> read_header(platform::Objects& objects, const Purpose& purpose) {
    Cursor in(objects, object_);
    records_ = in.count();
    std::vector<Dimension> dimensions;
    in.list(10, [&] { dimensions.push_back({in.name(), in.count()}); });
    if (auto all = in.attributes(); purpose.with_attributes) attributes_ = std::move(all);
    in.list(11, [&] { read_variable(in, dimensions); });
    TW_TRY(in.state());
    return check_extents(in.position());
  }

  Result<> read(Means means, const Array& array, std::span<const Selection> selections) const override {
    const Extent& extent = extents_[index_of(array)];
    const auto locate = [&](const Shape& place) {
      return Piece{object_, extent.offset + (extent.recorded ? place[0] * record_bytes_ : 0), extent.bytes};
    };
    return read_pieces(means, array, std::endian::big, locate, selections, platform::is_url(object_.path));
  }

  Result<std::vector<std::string>> labels(Means means, const Array& array) const override {
    const std::uint64_t bytes = values_in(array.shape());
    if (bytes == 0 || bytes > labels_bytes_max) return {};
    std::string characters(bytes, '\0');
    const Selection all{Shape(array.dimensions.size()), array.shape(),
                        reinterpret_cast<std::byte*>(characters.data())};
    TW_TRY(read(means, array, {&all, 1}));
    return labels_in(characters, array.dimensions.at(0).length);
  }

 private:
  struct Extent {
    std::uint64_t offset = 0, bytes = 0;  // of the first piece
    bool recorded = false;
  };

  void read_variable(Cursor& in, const std::vector<Dimension>& dimensions) {
    Array& array = arrays_.emplace_back(in.name());
    Extent& extent = extents_.emplace_back();
    const std::uint64_t rank = in.count();
    in.demand(rank <= rank_max);
    for (std::uint64_t d = 0; d < rank && in.state(); ++d) {
      const std::uint64_t id = in.count();
      in.demand(id < dimensions.size() && (d == 0 || dimensions[id].length > 0));
      if (!in.state()) return;
      const auto& [name, length] = dimensions[id];
      extent.recorded |= length == 0;
      array.dimensions.push_back({name, length == 0 ? records_ : length});
      array.piece.push_back(std::max<std::uint64_t>(length, 1));
    }
    array.attributes = in.attributes();
    array.type = in.type();
    in.count();  // its size, which is wrong for large variables
    extent.offset = in.offset();
    extent.bytes = values_in({values_in(array.piece), size_of(array.type)});
  }

  // The library would read what a truncated file lacks as zeros.
  Result<> check_extents(std::uint64_t end) {
    std::vector<Extent> by_offset = extents_;
    if (records_ == 0) std::erase_if(by_offset, [](const Extent& extent) { return extent.recorded; });
    std::ranges::sort(by_offset, {}, [](const Extent& e) { return std::pair(e.recorded, e.offset); });
    const auto recorded = std::ranges::count(by_offset, true, &Extent::recorded);
    for (const Extent& extent : by_offset) {
      if (extent.offset < end || extent.offset > values_in({extent.offset}))
        return damaged(object_.path, "its variables overlap");
      end = extent.offset + extent.bytes;
      // The pieces of a lone variable are not padded.
      if (extent.recorded) record_bytes_ += recorded == 1 ? extent.bytes : padded(extent.bytes);
    }
    if (recorded > 0) {
      if (end - by_offset.end()[-recorded].offset > record_bytes_)
        return damaged(object_.path, "its records overlap");
      end += values_in({records_ - 1, record_bytes_});
    }
    if (end <= object_.bytes) return {};
    return failure(fmt::format("{} is truncated: it has {} bytes, and its variables need {}; fetch it again",
                               object_.path, object_.bytes, end));
  }

  platform::Object object_;
  std::vector<Extent> extents_;
  std::uint64_t records_ = 0, record_bytes_ = 0;
};

}  // namespace

OpenContainer open_classic(platform::Objects& objects, const platform::Object& object,
                           const Purpose& purpose) {
  const auto classic = std::make_shared<Classic>(object);
  TW_TRY(classic->read_header(objects, purpose));
  return classic;
}

}  // namespace tidewright::dataset::netcdf
