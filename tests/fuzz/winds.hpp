// Any bytes are either winds or an error that says why not. Without helper processes, this would be HDF5's
// and ecCodes's crashes; with them, it steers by our own code only.
#pragma once

#include <sanitizer/lsan_interface.h>
#include <udunits2.h>

#include "dataset/dataset.hpp"
#include "dataset/describe.hpp"
#include "unit/dataset/memory_store.hpp"

// UDUNITS loses a word of a unit that it cannot parse. Only a client parses units, and it soon exits.
extern "C" ut_unit* __real_ut_parse(const ut_system*, const char*, ut_encoding);
extern "C" ut_unit* __wrap_ut_parse(const ut_system* system, const char* text, ut_encoding encoding) {
  const __lsan::ScopedDisabler leaks_are_the_librarys;
  return __real_ut_parse(system, text, encoding);
}

namespace tidewright::dataset {

// Describes "/winds" as `submit` would, and reads some of it as a node would, with room and without.
inline void read_winds(MemoryStore& store, field::Format format) {
  const field::Date day{2020, 2, 28};
  Result<field::Description> described = describe(
      store, {.patterns = {"/winds"}, .wind = {"u", "v"}, .start = day, .end = day, .format = format});
  TW_CHECK(described || described.error().message.find("/winds") != std::string::npos);
  if (!described) return;
  const auto field = std::make_shared<const field::Description>(std::move(*described));
  const field::SlabKey last{field->members - 1, static_cast<std::uint32_t>(field->times.size() - 1), 1};
  const field::SlabKey keys[] = {last, field::Slabs(*field, last).leader()};
  Pages pages;
  for (const std::size_t scratch_bytes : {std::size_t{0}, 32 * MiB}) {
    const auto slabs = Dataset(field, scratch_bytes).read(store, keys, pages);
    TW_CHECK(slabs || slabs.error().message.find("/winds") != std::string::npos);
    if (!slabs) continue;
    Bytes values((*slabs)[0]->box.points() * sizeof(float));
    (*slabs)[0]->cut((*slabs)[0]->box, values.data());
  }
}

inline int read_file(const std::byte* data, std::size_t size, field::Format format) {
  MemoryStore store;
  store.put("/winds", {data, data + size});
  read_winds(store, format);
  return 0;
}

}  // namespace tidewright::dataset
