// Turns what a physics records into bytes. physics.hpp includes this, so that a record is compiled in line.
#pragma once

namespace tidewright::detail {

enum class ColumnType : std::uint8_t { f64, f32, i64, i32, none };

// The last of a record's is followed by one of no type.
struct Column {
  std::string_view name;
  ColumnType type = ColumnType::none;
  ColumnType position = ColumnType::none;  // the type of a position that is known to begin here
};

// The engine's part. Each function makes the columns fit, if the first record is defining them, or else
// throws.
class ColumnKeeper {
 public:
  virtual void expect(const Column* next, std::string_view name, ColumnType type, std::string_view units) = 0;
  virtual void expect_position(const Column* next, ColumnType type) = 0;
  virtual void expect_end(const Column* next) = 0;

  const Column *first = nullptr, *end = nullptr;  // there is no end until they are defined
  unsigned char* room = nullptr;                  // for the coming records
  bool on_sphere = false;

 protected:
  ~ColumnKeeper() = default;
};

// The sign and payload of a NaN depend on the order of operands, which is the compiler's choice.
template <class T>
[[gnu::always_inline]] inline T as_recorded(T value) {
  if constexpr (std::is_floating_point_v<T>) return __builtin_isnan(value) ? T(__builtin_nan("")) : value;
  return value;
}

class Packer final : public Recorder {
 public:
  // Calls record(lane, recorder) for each of these lanes, from the first up.
  [[gnu::always_inline]] static void pack(LaneMask lanes, Cursor& cursor, ColumnKeeper& keeper, auto record) {
    for (Packer out(keeper); lanes != 0; lanes &= lanes - 1) {
      const int lane = __builtin_ctzll(lanes);
      cursor.move_to(lane);
      out.next_ = keeper.first;
      record(lane, out);
      if (out.next_ != keeper.end) [[unlikely]]
        keeper.expect_end(out.next_);
    }
  }

 private:
  explicit Packer(ColumnKeeper& keeper) : keeper_(keeper), to_(keeper.room) {}

  template <class T>
  [[gnu::always_inline]] void write(T value) {
    value = as_recorded(value);
    __builtin_memcpy(to_, &value, sizeof value);
    to_ += sizeof value;
    ++next_;
  }
  [[gnu::always_inline]] void put(std::string_view name, ColumnType type, auto value,
                                  std::string_view units) {
    if (next_->type != type || !same_name(name, next_->name)) [[unlikely]]
      keeper_.expect(next_, name, type, units);
    write(value);
  }
  [[gnu::always_inline]] void put(std::string_view name, double value, std::string_view units) override {
    put(name, ColumnType::f64, value, units);
  }
  [[gnu::always_inline]] void put(std::string_view name, float value, std::string_view units) override {
    put(name, ColumnType::f32, value, units);
  }
  [[gnu::always_inline]] void put(std::string_view name, std::int64_t value,
                                  std::string_view units) override {
    put(name, ColumnType::i64, value, units);
  }
  [[gnu::always_inline]] void put(std::string_view name, std::int32_t value,
                                  std::string_view units) override {
    put(name, ColumnType::i32, value, units);
  }
  [[gnu::always_inline]] void put_position(const Vec& position, bool as_floats) override {
    const ColumnType type = as_floats ? ColumnType::f32 : ColumnType::f64;
    if (next_->position != type) [[unlikely]]
      keeper_.expect_position(next_, type);
    if (as_floats) {
      const auto x = static_cast<float>(position[0]);
      write(x == 180 && keeper_.on_sphere ? -180.f : x);
      write(static_cast<float>(position[1])), write(static_cast<float>(position[2]));
    } else {
      write(position[0]), write(position[1]), write(position[2]);
    }
  }

  ColumnKeeper& keeper_;
  const Column* next_ = nullptr;
  unsigned char* to_;
};

}  // namespace tidewright::detail
