#include "program_sim/mix/loop_mix.hpp"

namespace farheap::sim {
namespace {

const ListedMix<LoopMix> kLoop("loop");

}  // namespace
}  // namespace farheap::sim
