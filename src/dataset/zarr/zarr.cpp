#include "dataset/zarr/zarr.hpp"

#include <fmt/format.h>

#include "base/arithmetic.hpp"
#include "base/schema.hpp"
#include "dataset/cf/variable.hpp"
#include "dataset/pieces/pieces.hpp"
#include "dataset/recent.hpp"
#include "dataset/zarr/catalog.hpp"
#include "dataset/zarr/documents.hpp"
#include "dataset/zarr/pin.hpp"
#include "dataset/zarr/range.hpp"

namespace tidewright::dataset::zarr {
namespace {

constexpr std::uint64_t shards_bytes_max = 4 * MiB;

struct Shard {
  std::optional<platform::Object> object;
  std::vector<std::array<std::uint64_t, 2>> index;  // each chunk's offset and size
};

class Store final : public Container {
 public:
  Store(const platform::Object& root, Catalog catalog)
      : path_(root.path),
        sighting_(root.sighting),
        without_attributes_(std::move(catalog.without_attributes)) {
    arrays_ = std::move(catalog.arrays);
    attributes_ = std::move(catalog.attributes);
    is_listed_ = catalog.is_listed, is_list_checked_ = catalog.is_list_checked;
    for (Catalog::Entry& entry : catalog.entries)
      stored_.push_back({std::move(entry.storage), entry.metadata_hash});
  }

  Result<> hold_to_pin(const std::string& name, const Bytes& bytes, const Purpose& purpose) {
    if (std::ranges::count(purpose.variables, name) == 0 && !purpose.with_others) return {};
    Result<Pin> pin = schema::decode<Pin>(bytes);
    TW_TRY(pin);
    const Array* array = find(name);
    if (array == nullptr)
      return unavailable(fmt::format("{}/{} cannot be read: its metadata has gone", path_, name));
    Stored& stored = stored_[index_of(*array)];
    // An array that is known only from the consolidated copy has no hash.
    const bool differs = pin->metadata_hash() != stored.metadata_hash && pin->metadata_hash() != 0;
    if (differs && without_attributes_.contains(name))
      return unavailable(fmt::format("{}/{} cannot be read: its attributes have gone", path_, name));
    if (differs)
      return failure(
          fmt::format("{}/{} has changed since the job was submitted (its metadata differs); submit again "
                      "once it is final",
                      path_, name));
    pin_bytes_ += bytes.size() + pin->cache_bytes();
    stored.pin = std::move(*pin);
    return {};
  }

  Result<Bytes> pin(platform::Objects& objects, const Array& array, const Needed& records) const override {
    const Stored& stored = stored_[index_of(array)];
    if (stored.pin) return stored.pin->renewed(objects, grid_of(array), records).map(schema::encode<Pin>);
    Needed needed = records;
    if (const int d = needed.dimension; d >= 0)
      for (std::uint64_t* record : {&needed.first, &needed.last})
        *record /= array.piece[d] * stored.storage.object_chunks[d];
    return Pin::make(objects, grid_of(array), needed, stored.metadata_hash).map(schema::encode<Pin>);
  }

  Result<> read(Means means, const Array& array, std::span<const Selection> selections) const override {
    const auto locate = [&](const Shape& place) { return locate_chunk(means, array, place); };
    const Storage& storage = stored_[index_of(array)].storage;
    TW_TRY(read_pieces(means, array, storage.byte_order, locate, selections,
                       platform::is_url(path_) && !storage.sharded));
    return check_values(array, selections, path_);
  }

  std::optional<double> fill_of(const Array& array) const override {
    return stored_[index_of(array)].storage.fill;
  }

  Result<bool> is_written(Means means, const Array& array,
                          std::span<const Selection> selections) const override {
    return has_written_piece(
        array, [&](const Shape& place) { return locate_chunk(means, array, place); }, selections);
  }

  std::size_t memory_bytes() const override {
    std::size_t index_bytes = 0;
    for (const Array& array : arrays_)
      if (stored_[index_of(array)].storage.sharded)
        index_bytes += 16 * std::min(values_in(places_of(array)), shards_bytes_max);
    return Container::memory_bytes() + pin_bytes_ + std::min(index_bytes, shards_bytes_max);
  }

 private:
  struct Stored {
    Storage storage;
    std::uint64_t metadata_hash = 0;
    std::optional<Pin> pin;
  };

  ObjectGrid grid_of(const Array& array) const {
    ObjectGrid grid{path_ + "/" + array.name, stored_[index_of(array)].storage, places_of(array)};
    for (std::size_t d = 0; d < grid.places.size(); ++d)
      grid.places[d] = divide_up(grid.places[d], grid.storage.object_chunks[d]);
    return grid;
  }

  Result<Shard> open_object(Means means, const Array& array, const Shape& place) const {
    const auto& [storage, hash, pin] = stored_[index_of(array)];
    const ObjectGrid grid = grid_of(array);
    const auto object = pin ? pin->find(means.objects, grid, place) : means.objects.stat(grid.path_of(place));
    TW_TRY(object);
    if (!pin && !*object)
      TW_TRY(confirm_absent(means.objects, path_, {array.name + "/" + storage.key_of(place)}));
    Shard shard{*object};
    if (shard.object) shard.object->sighting = sighting_;
    if (!shard.object || !storage.sharded) return shard;

    shard.index.resize(values_in(storage.object_chunks));
    const std::span index = std::as_writable_bytes(std::span(shard.index));
    Bytes encoded(index.size() + 4 * storage.index_codecs.size());
    if (encoded.size() > shard.object->bytes)
      return damaged(shard.object->path, "it is too short for its index");
    TW_TRY(means.objects.read(*shard.object,
                              storage.index_at_start ? 0 : shard.object->bytes - encoded.size(), encoded));
    Scratch room;
    const Result<ByteView> decoded =
        decode(storage.index_codecs, encoded, index.size(), 8, means.pages, room);
    if (!decoded) return damaged(shard.object->path, "its index " + decoded.error().message);
    std::ranges::copy(*decoded, index.begin());
    return shard;
  }

  Result<Piece> locate_chunk(Means means, const Array& array, const Shape& place) const {
    const Storage& storage = stored_[index_of(array)].storage;
    Shape outer = place, inner = place;
    for (std::size_t d = 0; d < place.size(); ++d)
      outer[d] /= storage.object_chunks[d], inner[d] %= storage.object_chunks[d];
    const auto open = [&] {
      return open_object(means, array, outer).map([](Shard s) {
        return std::make_shared<const Shard>(std::move(s));
      });
    };
    const auto bytes_of = [](const Shard& shard) { return 512 + std::span(shard.index).size_bytes(); };
    const auto shard = storage.sharded ? shards_.get({index_of(array), outer}, open, bytes_of) : open();
    TW_TRY(shard);

    constexpr std::array<std::uint64_t, 2> absent{UINT64_MAX, UINT64_MAX};
    std::array<std::uint64_t, 2> range = absent;
    const auto& [object, index] = **shard;
    if (object && !storage.sharded) range = {0, object->bytes};
    if (object && storage.sharded)
      range = index[number_of(storage.in_metadata_order(inner),
                              storage.in_metadata_order(storage.object_chunks))];
    if (range != absent) return Piece{*object, range[0], range[1], storage.codecs};
    if (storage.fill) return Piece{.fill = storage.fill};
    // xarray gives the first snapshot the time 0, as an integer with no fill value, and writes no chunk of
    // zeros.
    const bool is_first_time = place == Shape{0} && array.piece[0] == 1 &&
                               cf::has_any_of(array.text("units"), {"days", "hours", "minutes", "seconds"});
    if (!is_real(array.type) && (values_in(array.shape()) == 1 || is_first_time)) return Piece{.fill = 0};
    return failure(grid_of(array).path_of(outer) +
                   " is missing, and its array has no fill value; fetch it again, or if it was left out for "
                   "being all zeros, write the store with write_empty_chunks=True");
  }

  const std::string path_;
  const std::optional<platform::Sighting> sighting_;  // the store's, which holds for its chunks
  const std::set<std::string> without_attributes_;
  std::vector<Stored> stored_;
  std::size_t pin_bytes_ = 0;
  mutable Recent<std::pair<std::size_t, Shape>, Shard> shards_{shards_bytes_max};
};

}  // namespace

OpenContainer open(platform::Objects& objects, const field::File& file, const Purpose& purpose) {
  Result<Catalog> catalog = read_catalog(objects, file, purpose);
  TW_TRY(catalog);
  const auto store = std::make_shared<Store>(file.object, std::move(*catalog));
  for (const auto& [name, bytes] : file.pins) TW_TRY(store->hold_to_pin(name, bytes, purpose));
  return store;
}

}  // namespace tidewright::dataset::zarr
