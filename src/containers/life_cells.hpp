// The cells that lifelines lead to. Thread-safe.
#pragma once

#include <memory>

#include "farheap/detail/lifeline.hpp"
#include "farheap/detail/shared_state.hpp"

namespace farheap::containers {

detail::LifeCell& take_life_cell();
/// Call it before the first lifeline is made.
void note_state(detail::LifeCell& cell, const std::shared_ptr<detail::SharedState>& state);
/// Cuts the lifelines that have been made so far.
void end_life(detail::LifeCell& cell) noexcept;
void give_back(detail::LifeCell& cell) noexcept;

}  // namespace farheap::containers
