// The cells that lifelines lead to. Thread-safe.
#pragma once

#include "farheap/detail/lifeline.hpp"

namespace farheap::containers {

detail::LifeCell& take_life_cell();
/// Cuts the lifelines that have been made so far.
void end_life(detail::LifeCell& cell) noexcept;
void give_back(detail::LifeCell& cell) noexcept;

}  // namespace farheap::containers
