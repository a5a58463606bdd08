#include "base/instruction_set.hpp"

namespace tidewright {

InstructionSet best_instruction_set() {
  const bool avx2 =
      __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") && __builtin_cpu_supports("bmi2");
  const bool avx512 = __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl") &&
                      __builtin_cpu_supports("avx512bw");
  return !avx2 ? InstructionSet::plain : avx512 ? InstructionSet::avx512 : InstructionSet::avx2;
}

}  // namespace tidewright
