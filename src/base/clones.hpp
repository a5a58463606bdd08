// For a hot function of integer arithmetic. It is compiled, with all that it calls, both for every x86-64 and
// for those with AVX2, which have unsigned minima in vectors, cheaper shifts and fewer moves.
#pragma once

#ifdef __clang__  // which only lints and fuzzes, and cannot combine the two
#define TW_FOR_EACH_PROCESSOR
#else
#define TW_FOR_EACH_PROCESSOR [[gnu::target_clones("arch=x86-64-v3", "default"), gnu::flatten]]
#endif
