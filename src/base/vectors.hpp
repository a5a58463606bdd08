// Hot loops are written once in explicit vector types, and compiled for each instruction set. No vectoriser
// is involved, since g++'s is unsound (journal/passes-that-miscompile.md).
//
// Put the loops in a header that has no #include, no namespace and no #pragma once. They may use all that
// vectors/operations.hpp defines, and all that was declared before them. Then, in a source file:
//
//   #include "base/vectors.hpp"
//   namespace tidewright::field {
//   namespace {
//   #define TW_VECTOR_LOOPS "field/sum_loops.hpp"
//   #include "base/vectors/for_each_set.hpp"
//   }
//   double sum(InstructionSet set, std::span<const double> values) { return TW_IN_VECTORS(set, sum(values));
//   }
//
// Only the loops are compiled for a processor that a machine may lack. What they call is inlined into them,
// or else compiled for every x86-64, so a vector must not be passed to a function from outside that header.
#pragma once

#include <immintrin.h>

#include <cstddef>
#include <cstdint>

#include "base/instruction_set.hpp"

// Evaluates an expression that begins with a name from the loops, such as a call.
#define TW_IN_VECTORS(set, ...)                                        \
  ((set) == ::tidewright::InstructionSet::avx512 ? avx512::__VA_ARGS__ \
   : (set) == ::tidewright::InstructionSet::avx2 ? avx2::__VA_ARGS__   \
                                                 : plain::__VA_ARGS__)

#define TW_PRAGMA(text) _Pragma(#text)
#ifdef __clang__
#define TW_BEGIN_TARGET(features) \
  TW_PRAGMA(clang attribute push(__attribute__((target(features))), apply_to = function))
#define TW_END_TARGET TW_PRAGMA(clang attribute pop)
#else
// g++ 12 takes its own intrinsics for uninitialised.
#define TW_BEGIN_TARGET(features)                     \
  TW_PRAGMA(GCC push_options)                         \
  TW_PRAGMA(GCC target(features))                     \
  TW_PRAGMA(GCC diagnostic push)                      \
  TW_PRAGMA(GCC diagnostic ignored "-Wuninitialized") \
  TW_PRAGMA(GCC diagnostic ignored "-Wmaybe-uninitialized")
#define TW_END_TARGET TW_PRAGMA(GCC diagnostic pop) TW_PRAGMA(GCC pop_options)
#endif
