// Begins the Randoms of a whole batch, each as Random(seed, first + ids[i], steps[i]) would.
#pragma once

#include <tidewright/detail/random.hpp>

namespace tidewright::field::maths {

// These take 32 lanes at a time, so the arrays must have room for that.
void begin_randoms_avx2(std::uint64_t seed, std::uint64_t first, const std::uint64_t* ids,
                        const std::uint32_t* steps, int count, Random* randoms);
void begin_randoms_avx512(std::uint64_t seed, std::uint64_t first, const std::uint64_t* ids,
                          const std::uint32_t* steps, int count, Random* randoms);

// detail::normal_of() for up to 64 words, by eights.
void make_normals_avx2(const double* words, int count, double* numbers);
void make_normals_avx512(const double* words, int count, double* numbers);

}  // namespace tidewright::field::maths
