# The CMake package `lomond`: the header-only target lomond::strategy_api, and lomond_add_strategy.
include(${CMAKE_CURRENT_LIST_DIR}/lomondTargets.cmake)

# Builds lib<name>.so, for a spec's `library` key, from the sources that the further arguments name.
function(lomond_add_strategy name)
  add_library(${name} MODULE ${ARGN})
  target_link_libraries(${name} PRIVATE lomond::strategy_api)
  set_target_properties(${name} PROPERTIES CXX_VISIBILITY_PRESET hidden)
endfunction()
