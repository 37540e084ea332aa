#include "program_sim/mix/pipeline_mix.hpp"

namespace farheap::sim {
namespace {

const ListedMix<PipelineMix> kPipeline("pipeline");

}  // namespace
}  // namespace farheap::sim
