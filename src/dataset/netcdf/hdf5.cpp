#include "dataset/netcdf/hdf5.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "dataset/buffered.hpp"
#include "dataset/helper.hpp"
#include "dataset/netcdf/hdf5_tasks.hpp"
#include "dataset/pieces/pieces.hpp"
#include "dataset/recent.hpp"

namespace tidewright::dataset::netcdf {
namespace {

constexpr std::size_t pages_bytes_max = 2 * MiB;

helper::ReadRange ranges_of(platform::Objects& objects, const platform::Object& object) {
  return [&](std::uint64_t offset, std::span<std::byte> to) { return objects.read(object, offset, to); };
}

// The index of chunks has no checksum, so this is where a flipped bit would become wrong values. A writer
// skips a compressor that gains nothing, or else every filter, and the chunk's size then shows it.
std::optional<Codecs> codecs_applied(const Codecs& all, std::uint32_t skipped) {
  Codecs applied;
  bool skips_more = false;
  for (std::size_t c = 0; c < all.size(); ++c) {
    if ((skipped >> c & 1) == 0)
      applied.push_back(all[c]);
    else
      skips_more |= all[c] == Codec::shuffle || all[c] == Codec::fletcher32;
  }
  const bool only_shuffled = all == Codecs{Codec::shuffle};
  return skips_more && (!applied.empty() || only_shuffled) ? std::nullopt : std::optional(applied);
}

class Hdf5 final : public Container {
 public:
  Hdf5(platform::Object object, Variables variables) : object_(std::move(object)) {
    for (auto& [array, storage] : variables) {
      if (array.name == root_group) {
        attributes_ = std::move(array.attributes);
        continue;
      }
      arrays_.push_back(std::move(array));
      storage_.push_back(std::move(storage));
    }
  }

  Result<> read(Means means, const Array& array, std::span<const Selection> selections) const override {
    const bool is_big = storage_[index_of(array)].big_endian;
    return read_pieces(means, array, is_big ? std::endian::big : std::endian::little,
                       locator(means.objects, array), selections);
  }

  std::optional<double> fill_of(const Array& array) const override { return storage_[index_of(array)].fill; }

  Result<bool> is_written(Means means, const Array& array,
                          std::span<const Selection> selections) const override {
    return has_written_piece(array, locator(means.objects, array), selections);
  }

  Result<std::vector<std::string>> labels(Means means, const Array& array) const override {
    return helper::ask<std::vector<std::string>>(read_labels, question(array, 0), object_.path,
                                                 ranges_of(means.objects, object_));
  }

  std::size_t memory_bytes() const override {
    std::size_t chunks = 0;
    for (const Array& array : arrays_) chunks += std::min(values_in(places_of(array)), pages_bytes_max);
    return Container::memory_bytes() + std::min(chunks * sizeof(Chunk), pages_bytes_max);
  }

 private:
  Locate locator(platform::Objects& objects, const Array& array) const {
    return [this, &objects, &array, places = places_of(array)](const Shape& place) -> Result<Piece> {
      const Storage& storage = storage_[index_of(array)];
      const std::uint64_t number = number_of(place, places);
      const Result<Chunk> chunk = find_chunk(objects, array, number);
      TW_TRY(chunk);
      if (chunk->bytes == 0) return Piece{.fill = storage.fill};
      const std::optional<Codecs> codecs = codecs_applied(storage.codecs, chunk->filters_skipped);
      if (!codecs) return damaged(object_.path, fmt::format("a chunk of \"{}\" lacks a filter", array.name));
      if (!storage.needs_library) return Piece{object_, chunk->offset, chunk->bytes, *codecs};
      return Piece{.object = object_, .decode = [this, &objects, &array, number](std::span<std::byte> to) {
                     Buffered buffered(objects);
                     return copy_decoded(helper::run(decode_chunk, wire::encode(question(array, number)),
                                                     object_.path, ranges_of(buffered, object_)),
                                         to, object_.path);
                   }};
    };
  }

  Question question(const Array& array, std::uint64_t number) const {
    return {object_.bytes, {array.name}, false, number};
  }

  Result<Chunk> find_chunk(platform::Objects& objects, const Array& array, std::uint64_t number) const {
    const Page& first = storage_[index_of(array)].first_page;
    if (number < first.size()) return first[number];
    const auto make = [&] {
      Buffered buffered(objects);
      return helper::ask<Page>(index_page, question(array, number / page_chunks), object_.path,
                               ranges_of(buffered, object_))
          .map([](Page page) { return std::make_shared<const Page>(std::move(page)); });
    };
    const auto page = pages_.get({index_of(array), number / page_chunks}, make,
                                 [](const Page& made) { return made.size() * sizeof(Chunk); });
    TW_TRY(page);
    if (number % page_chunks >= (*page)->size()) return damaged(object_.path, "its index is too short");
    return (**page)[number % page_chunks];
  }

  platform::Object object_;
  std::vector<Storage> storage_;
  mutable Recent<std::pair<std::size_t, std::uint64_t>, Page> pages_{pages_bytes_max};
};

}  // namespace

OpenContainer open_hdf5(platform::Objects& objects, const platform::Object& object, const Purpose& purpose) {
  Question question{object.bytes, purpose.variables, purpose.with_others};
  if (purpose.with_attributes) question.variables.emplace_back(root_group);
  Result<Variables> variables =
      helper::ask<Variables>(list_variables, question, object.path, ranges_of(objects, object));
  TW_TRY(variables);
  for (const auto& [array, storage] : *variables)
    if (array.piece.size() != array.dimensions.size() || values_in(array.piece) == 0 ||
        storage.codecs.size() > 32)
      return damaged(object.path, fmt::format("the chunks of \"{}\" make no sense", array.name));
  return std::make_shared<Hdf5>(object, std::move(*variables));
}

}  // namespace tidewright::dataset::netcdf
