// The adaptive Rice code of CCSDS 121.0-B, for unsigned samples. libaec reads it a bit at a time, since it
// may have to stop anywhere. With all the input at hand, a word at a time is several times as fast.
#pragma once

#include "base/bytes.hpp"

namespace tidewright::dataset::grib {

struct CcsdsOptions {
  std::uint64_t sample_bits = 0;
  std::uint64_t block_samples = 0;
  std::uint64_t interval_blocks = 0;  // from one reference sample to the next
  bool has_predictor = false;
};

// False if the options are unusual, or the data short or flawed.
bool decode_ccsds(ByteView data, const CcsdsOptions& options, std::span<std::uint32_t> to);

}  // namespace tidewright::dataset::grib
