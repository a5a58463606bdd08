#include "dataset/container.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tidewright::dataset {

const Array* Container::find(const std::string& name) const {
  const auto found = std::ranges::find(arrays_, name, &Array::name);
  return found == arrays_.end() ? nullptr : &*found;
}

std::size_t Container::memory_bytes() const {
  std::size_t bytes = 1 * KiB;
  for (const Array& array : arrays_) bytes += array.memory_bytes();
  return bytes;
}

std::vector<std::string> labels_in(std::string_view characters, std::size_t count) {
  std::vector<std::string> labels;
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t each = characters.size() / count;
    labels.push_back(Attribute::of(characters.substr(i * each, each)).text);
  }
  return labels;
}

tl::unexpected<Error> damaged(const std::string& path, const std::string& what) {
  return failure(fmt::format("{} is damaged: {}; fetch it again", path, what));
}

Result<std::vector<double>> stored_values(Means means, const Container& container, const Array& array) {
  constexpr std::uint64_t values_max = 1 << 22;
  const std::uint64_t count = values_in(array.shape());
  if (!array.refusal.empty()) return bad_input(fmt::format("\"{}\": {}", array.name, array.refusal));
  if (array.type == Type::other || count > values_max)
    return bad_input(fmt::format("\"{}\" is not a short list of numbers; write the file again", array.name));
  Bytes raw(count * size_of(array.type));
  const Selection all{Shape(array.dimensions.size()), array.shape(), raw.data()};
  if (count > 0) TW_TRY(container.read(means, array, {&all, 1}));
  std::vector<double> values(count);
  with_type(array.type, [&]<class Raw>(Raw) {
    for (std::size_t i = 0; i < count; ++i) values[i] = static_cast<double>(load<Raw>(&raw[i * sizeof(Raw)]));
  });
  return values;
}

}  // namespace tidewright::dataset
