// Runs plain loops as compiled for an instruction set. All that they call is inlined, if it can be.
#pragma once

#include "field/kernels/kernels.hpp"

namespace tidewright::field {

[[gnu::target("avx512f,avx512dq,avx512vl,bmi,bmi2,prefer-vector-width=512"), gnu::flatten]] auto in_avx512(
    const auto& code) {
  return code();
}
[[gnu::target("avx2,fma,bmi,bmi2"), gnu::flatten]] auto in_avx2(const auto& code) { return code(); }

auto in_vectors(InstructionSet set, const auto& code) {
  return set == InstructionSet::avx512 ? in_avx512(code)
         : set == InstructionSet::avx2 ? in_avx2(code)
                                       : code();
}

}  // namespace tidewright::field
