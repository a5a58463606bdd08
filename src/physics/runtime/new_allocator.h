// Stands in for the C++ library's <bits/new_allocator.h>, to keep strings out of the physics' own heap.
// That library grows and frees them too, as in std::getline, and it knows only the node's heap.
#pragma once
#include_next <bits/new_allocator.h>

extern "C" void* tidewright_allocate_text(std::size_t bytes);  // in heap.cpp

template <>
inline char* std::__new_allocator<char>::allocate(std::size_t count, const void*) {
  return static_cast<char*>(tidewright_allocate_text(count));
}
template <>
inline wchar_t* std::__new_allocator<wchar_t>::allocate(std::size_t count, const void*) {
  return static_cast<wchar_t*>(tidewright_allocate_text(count * sizeof(wchar_t)));
}
