#pragma once
#include <cstddef>
namespace tidewright::node {
void tune_heap(std::size_t threads);
}
