// The sets of vector instructions that hot loops are compiled for. All of them give the same bits.
#pragma once

namespace tidewright {

enum class InstructionSet { plain, avx2, avx512 };

InstructionSet best_instruction_set();  // of this processor

}  // namespace tidewright
