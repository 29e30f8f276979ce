# bench/<module>_<subject>.cpp builds a program of that name against lomond_<module>.
add_custom_target(benchmarks)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
foreach(source ${sources})
  cmake_path(GET source STEM name)
  string(REGEX MATCH "^[a-z]+" module ${name})
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE lomond_${module})
  add_dependencies(benchmarks ${name})
endforeach()

add_library(context_probe MODULE plugins/context_probe.cpp)
add_dependencies(benchmarks context_probe)
target_link_options(adapters_steps PRIVATE ${huge_page_alignment})
