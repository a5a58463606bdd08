#include "fuzz/winds.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  return tidewright::dataset::read_file(data, size, tidewright::field::Format::grib);
}
