// Everything in the public API.
#pragma once

#include "farheap/errors.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "farheap/ptr.hpp"
#include "farheap/task.hpp"
