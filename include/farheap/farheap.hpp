// Everything in the public API.
#pragma once

#include "farheap/arrow.hpp"
#include "farheap/cache.hpp"
#include "farheap/csv.hpp"
#include "farheap/dataframe.hpp"
#include "farheap/errors.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "farheap/list.hpp"
#include "farheap/migrate.hpp"
#include "farheap/ptr.hpp"
#include "farheap/queue.hpp"
#include "farheap/remote.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/task.hpp"
#include "farheap/unique_ptr.hpp"
#include "farheap/vector.hpp"
